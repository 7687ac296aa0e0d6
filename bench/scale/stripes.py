"""The main job on one year of large Blosc chunks: core-seconds for each decoded GB, by nodes.

The nodes share this machine's cores and a fixed amount of memory. A few distinct chunks are stored,
and the others are hard links to them. Builds alternate, and every answer is checked. The last line
is a summary for programs to read (journal 4131).
"""

import argparse
import json
import shutil
import statistics
import tempfile
from pathlib import Path

import numpy as np
import zarr

from bench.common import fields
from bench.common.measures import cpu_s
from support import Cluster, binary, wait_until

FORMAT, SEED, CHECKED_CELLS = fields.FORMATS["blosc"], 7, 2000
HOURS = 8760


def write_year(store: Path, grid: tuple[int, int], steps: int, disk_bytes: float):
    """Writes the archive, and beside it some cells with their 90th percentiles."""
    times = np.datetime64("2019", "ns") + np.arange(steps) * np.timedelta64(HOURS // steps, "h")
    fields.write_metadata(store, FORMAT, grid, times, ["t2m"])
    chance = np.random.default_rng(SEED)
    rows, columns = (chance.integers(0, length, CHECKED_CELLS) for length in grid)
    (codec,), samples = FORMAT.codecs, []
    while len(samples) < steps and disk_bytes > 0:
        # The golden ratio spreads any number of chunks over the seasons and the hours of the day.
        levels = fields.levels(SEED, grid, int(len(samples) * 0.618034 % 1 * HOURS))
        values = (levels * fields.STEP_K + fields.MIDDLE_K).astype("f4")
        disk_bytes -= (store / FORMAT.key(len(samples))).write_bytes(codec.encode(values))
        samples.append(values[rows, columns])
    for step in range(len(samples), steps):
        (store / FORMAT.key(step)).hardlink_to(store / FORMAT.key(step % len(samples)))
    series = np.array(samples, "f8")[np.arange(steps) % len(samples)]
    np.savez(store.with_suffix(".npz"), rows, columns, np.quantile(series, 0.9, axis=0))


def run(store: Path, home: Path, nodes: int, options) -> dict:
    budgets = [
        f"--memory={options.memory_gib * 1024 // nodes}MiB",
        f"--scratch-budget={options.scratch_gib * 1024 // nodes}MiB",
        f"--threads={max(1, options.cores // nodes)}",
        "--settle-time=0s",
    ]
    request = ("--by=year", "--reduce=quantile:0.9", f"--chunks=time=year,{options.tiles}")
    with Cluster(home) as cluster:
        for number in range(nodes):  # With an address each, the nodes count as machines.
            cluster.launch(f"--listen=127.1.{number // 250}.{number % 250 + 1}:0", *budgets)
        wait_until(lambda: cluster._have_joined(cluster.nodes), "the nodes to join")
        before_s = sum(cpu_s(node.pid) for node in cluster.nodes)
        summary = cluster.run(store, home / "p90", *request)
        core_s = sum(cpu_s(node.pid) for node in cluster.nodes) - before_s
    rows, columns, expected = np.load(store.with_suffix(".npz")).values()
    if not np.array_equal(zarr.open_array(home / "p90/t2m")[0][rows, columns], expected):
        raise SystemExit(f"{binary.BINARY} gave a wrong answer on {nodes} nodes")
    shutil.rmtree(home)
    return {"core_s": core_s, "wall_s": summary["wall_s"], "bytes_read": summary["bytes_read"]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--nodes", type=int, nargs="+", default=[16, 255])
    parser.add_argument("--grid", default="4200x4200", help="a chunk of 71 MB, or 8 stripes")
    parser.add_argument("--steps", type=int, default=2190, help="in the year; it must divide 8760")
    parser.add_argument("--tiles", default="lat=75,lon=75")
    parser.add_argument("--cores", type=int, default=16, help="threads of all nodes together")
    parser.add_argument("--memory-gib", type=int, default=80, help="of all nodes together")
    parser.add_argument("--scratch-gib", type=int, default=200, help="the same; little is used")
    parser.add_argument("--disk-gb", type=float, default=2.8, help="of the distinct chunks")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--work", type=Path, help="keeps the archive for the next run")
    options = parser.parse_args()
    grid = tuple(map(int, options.grid.split("x")))
    decoded_bytes, costs = 4 * grid[0] * grid[1] * options.steps, {}
    with tempfile.TemporaryDirectory(dir=options.work) as temporary:
        store = (options.work or Path(temporary)) / f"{options.grid}x{options.steps}.zarr"
        if not store.with_suffix(".npz").exists():
            write_year(store, grid, options.steps, options.disk_gb * 1e9)
        for nodes in options.nodes * options.repeats:
            for binary.BINARY in options.builds:
                used = run(store, Path(temporary, "cluster"), nodes, options)
                cost = used["core_s"] / decoded_bytes * 1e9
                costs.setdefault(f"{binary.BINARY} on {nodes}", []).append(cost)
                print(
                    f"{binary.BINARY} on {nodes} nodes: {cost:.2f} core-s/GB, "
                    f"{used['wall_s']:.1f} s, {used['bytes_read'] / decoded_bytes:.2f} reads"
                )
    medians = {case: round(statistics.median(runs), 2) for case, runs in costs.items()}
    print(json.dumps({"core_s_per_gb": medians}))


if __name__ == "__main__":
    main()
