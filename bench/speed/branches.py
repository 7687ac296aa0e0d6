"""Several statistics in one request, against a request for each: bytes sent, and time.

The source is synthetic, so processors and the network are the limit. Behind a slow store, one read
would beat several whatever it sent. All counts and random cells are checked against NumPy.
It fails if statistics together send more than 1.1 times what they send apart.
"""

import argparse
import contextlib
import json
import random
import statistics
import tempfile
import uuid
from pathlib import Path

import numpy as np
import xarray as xr

from bench.common.check_cells import check_counts
from bench.sharing.answers import select_statistic
from bench.sharing.session import add_node
from bench.sharing.traffic import QUANTILES, reduce_flags
from support import MAIN_JOB, Cluster, gridshift
from support.data.synthetic_reference import hours_of, values

TOGETHER = (("p90", "mean"), ("p10", "p50", "p90"))
APART = (("p90",), ("mean",), ("p10",), ("p50",))
YEARS = (2019, 2020)
CHECKED_CELLS = 100
MAX_SENT_RATIO = 1.1


def run(options, names: tuple[str, ...], seed: int) -> dict:
    source = f"synth://?years={YEARS[0]}..{YEARS[-1]}&grid={options.grid}&seed={seed}"
    dest = f"{options.results}/{uuid.uuid4().hex}"
    request = (*MAIN_JOB[:-1], *reduce_flags(names), "--no-reuse")
    status = gridshift("run", source, dest, f"--cluster={options.cluster}", *request)
    check(xr.open_zarr(dest, chunks=None).load(), names, seed)
    return {"wall_s": round(status["wall_s"], 2), "bytes_sent": status["bytes_sent"]}


def check(result: xr.Dataset, names: tuple[str, ...], seed: int):
    grid = result.sizes["lat"], result.sizes["lon"]
    for index, year in enumerate(YEARS):
        hours, found = hours_of(year, year), result.isel(time=index)
        check_counts(found["t2m_count"], hours, seed)
        rows, columns = np.random.default_rng().integers(0, grid, (CHECKED_CELLS, 2)).T
        series = values(seed, grid, hours[:, None], rows, columns).astype("f8")
        for name in names:
            if name == "mean":  # These sums need fewer than 53 bits, so NumPy's are exact too.
                expected = np.nanmean(series, axis=0)
            else:
                expected = np.nanquantile(series, QUANTILES[name], axis=0)
            cells = select_statistic(found, "t2m", name).values[rows, columns]
            np.testing.assert_array_equal(cells, expected)


def compare(options) -> dict[str, list[dict]]:
    runs = {names: [] for names in (*APART, *TOGETHER)}
    run(options, APART[0], seed=0)  # Warms the nodes up.
    for _ in range(options.repeats):
        seed = random.randrange(2**40)
        for names, own in runs.items():
            own.append(run(options, names, seed))
    for names, own in runs.items():
        each = ", ".join(f"{run['wall_s']} s {run['bytes_sent'] / 1e6:.0f} MB" for run in own)
        print(f"{'+'.join(names)}: {each}")

    def median(names, figure: str) -> float:
        return statistics.median(run[figure] for run in runs[names])

    for names in TOGETHER:
        sent, took = (
            median(names, figure) / sum(median((name,), figure) for name in names)
            for figure in ("bytes_sent", "wall_s")
        )
        print(f"{'+'.join(names)} over the sum apart: bytes {sent:.2f}, time {took:.2f}")
        if sent > MAX_SENT_RATIO:
            raise SystemExit(f"that is more than {MAX_SENT_RATIO} times the bytes")
    return {"+".join(names): own for names, own in runs.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--grid", default="300x600")
    add("--repeats", type=int, default=3)
    add("--nodes", type=int, default=16, help="how many local nodes to start")
    add("--work", help="where local nodes keep their files")
    add("--cluster", help="a running cluster, instead of local nodes")
    add("--results", help="with --cluster: a folder or s3:// URL that its nodes can write to")
    add("--json", type=Path, help="where to save the figures")
    options = parser.parse_args()
    if bool(options.cluster) != bool(options.results):
        parser.error("--cluster and --results go together")
    with contextlib.ExitStack() as stack:
        if not options.cluster:
            home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
            cluster = stack.enter_context(Cluster(home))
            for _ in range(options.nodes):
                add_node(cluster, "--threads=1", "--memory=1GiB")
            options.cluster, options.results = cluster.location, home / "results"
        runs = compare(options)
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
