"""The main job on nodes that Dask hosts, alternately with the same nodes started directly.

With no options both are made on this machine. On many machines, start a Dask worker and a
`gridshift node` with the same threads and memory on each, and give --scheduler, --direct and a
--work folder (or s3:// URL) that all share. Every run is printed, and every answer compared.
"""

import argparse
import contextlib
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

import cloudpickle
import numpy as np
import zarr
from distributed import Client

from bench.common.answers import TILE, YEARS
from bench.speed import dask_p2p
from gridshift.dask import down, up
from support import MAIN_JOB, gridshift


def start_clusters(options, stack: contextlib.ExitStack) -> dict[str, str]:
    """The CLUSTER of each way to start nodes."""
    here = {"n_workers": options.nodes, "threads_per_worker": 1, "dashboard_address": None}
    client = stack.enter_context(Client(options.scheduler) if options.scheduler else Client(**here))
    hosted = up(client, f"{options.work}/hosted", workers=options.nodes)
    stack.callback(down, client)
    nodes = gridshift("status", hosted)["nodes"]
    direct = options.direct or f"{options.work}/direct"
    if not options.direct:
        budgets = (f"--memory={nodes[0]['memory_bytes']}", f"--threads={nodes[0]['threads']}")
        gridshift("up", direct, f"--nodes={len(nodes)}", *budgets)
        stack.callback(gridshift, "down", direct)
    both = (nodes, gridshift("status", direct)["nodes"])
    threads = [sum(node["threads"] for node in its) for its in both]
    if threads[0] != threads[1]:
        raise SystemExit("the clusters differ: {} threads on Dask, {} direct".format(*threads))
    print(f"{len(nodes)} nodes, {threads[0]} threads, grid {options.grid}, seed {options.seed}")
    return {"direct": direct, "hosted": hosted}


def make_source(options) -> str:
    spec = {"years": f"{YEARS[0]}..{YEARS[-1]}", "grid": options.grid, "seed": options.seed}
    if not options.p2p:
        return "synth://?" + "&".join(f"{name}={value}" for name, value in spec.items())
    source = f"{options.work}/source.zarr"
    gridshift("synth", source, *(f"--{name}={value}" for name, value in spec.items()))
    return source


def run_p2p(source: str, dest: str):
    cloudpickle.register_pickle_by_value(dask_p2p)  # The workers do not have this folder.
    job = {"years": YEARS, "tile": TILE, "quantile": 0.9, "codec": "zstd:1"}
    dask_p2p.run(argparse.Namespace(source=source, dest=dest, **job), sort={})


def benchmark(options, clusters: dict[str, str]) -> dict[str, list[float]]:
    source, first_answer = make_source(options), None
    walls_s = {name: [] for name in (*clusters, *["p2p"] * options.p2p)}
    for repeat in range(1 + options.repeats):
        for name, own in walls_s.items():
            dest = f"{options.work}/{name}-{options.seed}-{repeat}.zarr"
            began = time.perf_counter()
            if name in clusters:
                gridshift(
                    "run", source, dest, *MAIN_JOB, "--no-reuse", f"--cluster={clusters[name]}"
                )
            else:
                run_p2p(source, dest)
            wall_s = time.perf_counter() - began
            answer = zarr.open_array(f"{dest}/t2m", mode="r")[:]
            first_answer = answer if first_answer is None else first_answer
            np.testing.assert_array_equal(answer, first_answer, name)
            print(f"{name:7} {wall_s:7.2f} s", "" if repeat else "(warm-up)", flush=True)
            if repeat:
                own.append(wall_s)
    return walls_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scheduler", help="the address of a running Dask scheduler")
    parser.add_argument("--direct", help="the CLUSTER of nodes started directly on its machines")
    parser.add_argument("--work", help="where the results go; they are left there")
    parser.add_argument("--nodes", type=int, default=8, help="the workers to start, or to wait for")
    parser.add_argument("--p2p", action="store_true", help="store the input, and run Dask P2P too")
    parser.add_argument("--grid", default="300x600")
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--json", help="a file for the options and every run")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        if not options.work:
            options.work = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        walls_s = benchmark(options, start_clusters(options, stack))
    medians_s = {name: statistics.median(own) for name, own in walls_s.items()}
    for name, median_s in medians_s.items():
        print(f"median of {name}: {median_s:.2f} s, {median_s / medians_s['direct']:.2f}x direct")
    if options.json:
        Path(options.json).write_text(json.dumps(vars(options) | {"walls_s": walls_s}) + "\n")


if __name__ == "__main__":
    main()
