"""Quantiles of awkward data, with and without quantile bounds. Bad bounds may cost at most 2x.

Every run is printed. All runs of a shape must give the same bytes, and NumPy's answer in one row.
"""

import argparse
import json
import random
import statistics
import tempfile
import time
import warnings
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import psutil
import xarray as xr

from bench.common import answers
from bench.common.measures import require_same_bytes
from support import Cluster, Peak
from support.data import archives

HOURS = 8760


def noise(draws: np.ndarray) -> np.ndarray:
    return 280 + 20 * draws


@dataclass
class Shape:
    values: Callable[[np.ndarray], np.ndarray] = noise
    """From uniform draws, with time first."""
    sizes: dict = field(default_factory=lambda: {"lat": 150, "lon": 300})
    chunk_hours: int = 1
    encoding: dict = field(default_factory=lambda: {"compressors": None})
    memory: str = "2GiB"


def rain(draws):
    return np.maximum(draws - 0.95, 0)


def mostly_missing(draws):
    return np.where(draws < 0.95, np.nan, draws)


def trend(draws):
    return draws + np.arange(HOURS, dtype="f4")[:, None, None]


PACKED = {"dtype": "i2", "scale_factor": 0.001, "add_offset": 290.0, "_FillValue": -32767}

SHAPES = {
    "noise": Shape(),
    "rain": Shape(rain),
    "missing": Shape(mostly_missing),
    "trend": Shape(trend),
    "daily-chunks": Shape(chunk_hours=24),
    "packed-4d": Shape(sizes={"level": 4, "lat": 75, "lon": 150}, encoding=PACKED),
    "small-grid": Shape(sizes={"lat": 20, "lon": 30}),
    "tight": Shape(memory="96MiB"),
}


def write(name: str, source: Path, seed: int) -> np.ndarray:
    """Stores a shape, and returns the series of its first latitude as a reader decodes them."""
    shape = SHAPES[name]
    draws = np.random.default_rng(seed).random((HOURS, *shape.sizes.values()), dtype="f4")
    labels = {"time": xr.date_range("2019-01-01", periods=HOURS, freq="h")}
    labels |= {dim: np.arange(size) for dim, size in shape.sizes.items()}
    dataset = xr.Dataset({"t2m": xr.DataArray(shape.values(draws), labels)})
    archives.write(dataset, source, {"time": shape.chunk_hours}, **shape.encoding)
    return xr.open_zarr(source, consolidated=False).t2m.isel(lat=0).values.astype("f8")


def measure(cluster: Cluster, source: Path, dest: Path, q: float, *flags) -> dict:
    nodes = [psutil.Process(node.pid) for node in cluster.nodes]
    request = ("--chunks=time=year,lat=75,lon=75", "--by=year", f"--reduce=quantile:{q}")
    with Peak(lambda: sum(node.memory_info().rss for node in nodes), 0.02) as memory:
        began = time.perf_counter()
        outcome = cluster.run(source, dest, *request, *flags)
        wall_s = time.perf_counter() - began
    sent = outcome["bytes_sent"] / outcome["bytes_read"]
    return {"wall_s": wall_s, "sent": sent, "memory_bytes": memory.value}


def check(dests: list[Path], first_row: np.ndarray, q: float):
    require_same_bytes(dests)
    warnings.simplefilter("ignore")  # NumPy warns of cells with no value.
    found = xr.open_zarr(dests[0], consolidated=False).t2m.isel(lat=0).squeeze()
    np.testing.assert_array_equal(found, np.nanquantile(first_row, q, axis=0))


def compare(name: str, q: float, first_row: np.ndarray, options, work: Path) -> list[dict]:
    """Each run has a new cluster: memory that an earlier run has touched is much cheaper."""
    runs, dests = [], []
    for index, use_bounds in enumerate([True, False] * options.repeats):
        with Cluster(work / f"{name}-{q}-{index}") as cluster:
            threads = f"--threads={options.cores // options.nodes}"
            cluster.add(options.nodes, threads, f"--memory={SHAPES[name].memory}")
            dests.append(cluster.home / "out")
            flags = () if use_bounds else ("--no-cutoffs",)
            run = measure(cluster, work / name, dests[-1], q, *flags)
        runs.append({"shape": name, "q": q, "cutoffs": use_bounds} | run)
    check(dests, first_row, q)
    return runs


def report(runs: list[dict]):
    sides = runs[::2], runs[1::2]
    with_s, without_s = (statistics.median(run["wall_s"] for run in side) for side in sides)
    walls = " | ".join(" ".join(f"{run['wall_s']:.2f}" for run in side) for side in sides)
    name, q, sent = (runs[0][key] for key in ("shape", "q", "sent"))
    print(f"{name:12} {q} {walls} s, {with_s / without_s:.2f}x, sent {sent:.0%}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--quantiles", nargs="+", type=float, default=[0.9, 0.5])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--work", default="/dev/shm", help="needs 12 GB")
    parser.add_argument("--json", help="a file for the options and every run")
    options = parser.parse_args()
    print(f"seed {options.seed}; seconds with quantile bounds | without")
    runs = []
    with tempfile.TemporaryDirectory(prefix="gridshift-bench-", dir=options.work) as folder:
        work = Path(folder)
        with answers.pool() as workers:
            rows = {n: workers.submit(write, n, work / n, options.seed) for n in options.only}
        for name, first_row in rows.items():
            for q in options.quantiles:
                runs += (own := compare(name, q, first_row.result(), options, work))
                report(own)
    if options.json:
        Path(options.json).write_text(json.dumps(vars(options) | {"runs": runs}, indent=1) + "\n")


if __name__ == "__main__":
    main()
