"""A user's NumPy function on whole series, beside `xarray.apply_ufunc` after Dask's P2P rechunk.

Both call the same function on stored, compressed hours (`fields.py`), on clusters that are running.
Gridshift's time includes the function's trial and the start of its Python children, and its memory
includes theirs. Dask has one single-threaded worker a core, zarrs, and the best of several tiles.
"""

import argparse
import contextlib
import json
import os
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import dask
import numpy as np
import psutil
import xarray as xr

import gridshift
from bench.common import fields
from bench.speed.wind_speed import dask_client
from support import Cluster, Peak, folder_bytes
from support.events import log_filter
from support.watch import resident_bytes

HOURS_TO_A_TASK = 120
YEAR_HOURS = (8760, 8784)


def hottest_hours(values: np.ndarray, axis=-1) -> np.ndarray:
    """The mean of the 24 highest values of each series."""
    series = np.array(np.moveaxis(values, axis, -1), order="C")
    series.partition(-24)
    return np.sort(series[..., -24:]).mean(-1)


def hot_hours(values: np.ndarray, axis=-1) -> np.ndarray:
    """The number of values above 300 K. It is so cheap that the handover counts for most."""
    return np.count_nonzero(values > 300, axis)


FUNCTIONS = {func.__name__: func for func in (hottest_hours, hot_hours)}


def on_gridshift(cluster: Cluster, source: Path, func, by_year: bool, dest: Path):
    t2m = gridshift.source(source)["t2m"]
    if by_year:
        result = t2m.resample(time="YS").reduce(func)
    else:
        result = gridshift.apply_ufunc(func, t2m, input_core_dims=[["time"]], dask="parallelized")
    result.to_zarr(dest, cluster=cluster.location)


def on_dask(tile: int, source: Path, func, by_year: bool, dest: Path):
    t2m = xr.open_zarr(source, chunks={"time": HOURS_TO_A_TASK}, consolidated=False)["t2m"]
    dtype = func(np.zeros(24, "f4")).dtype
    call = partial(xr.apply_ufunc, func, input_core_dims=[["time"]], output_dtypes=[dtype])
    with dask.config.set({"array.rechunk.method": "p2p"}):
        tiles = t2m.chunk(time=YEAR_HOURS if by_year else -1, lat=tile, lon=tile)
        parts = [tiles[: YEAR_HOURS[0]], tiles[YEAR_HOURS[0] :]] if by_year else [tiles]
        result = xr.concat([call(part, dask="parallelized") for part in parts], "time")
        result.to_dataset(name="t2m").drop_encoding().to_zarr(dest, consolidated=False)


def memory_bytes(pids: list[int]) -> int:
    """The resident memory of processes and their children. What a child shares counts once."""
    total = 0
    for pid in pids:
        total += resident_bytes(pid)
        for child in psutil.Process(pid).children():
            with contextlib.suppress(OSError):
                total += resident_bytes(child.pid) - resident_bytes(child.pid, "RssShmem")
    return total


def measure(run, pids: list[int], home: Path, scratch: Path) -> tuple[dict, np.ndarray]:
    """What `run(dest)` takes, and its result."""
    dest = Path(tempfile.mkdtemp(dir=home)) / "out"
    with (
        Peak(lambda: memory_bytes(pids), 0.1) as memory,
        Peak(lambda: folder_bytes(scratch, pids), 0.25) as spill,
    ):
        began = time.perf_counter()
        run(dest)
        wall_s = time.perf_counter() - began
    figures = {"wall_s": wall_s, "memory_gb": memory.value / 1e9, "scratch_gb": spill.value / 1e9}
    return figures, xr.open_zarr(dest, chunks=None, consolidated=False)["t2m"].values.squeeze()


def ours(job: tuple, home: Path, cores: int, memory: str) -> tuple[dict, np.ndarray]:
    """One run on a new node. The handover is the time of its calls outside the function."""
    logs_calls = {"GRIDSHIFT_LOG": log_filter("function_called")}
    with Cluster(Path(tempfile.mkdtemp(dir=home)), env=logs_calls) as cluster:
        [node] = cluster.add(1, f"--threads={cores}", f"--memory={memory}")
        run = partial(on_gridshift, cluster, *job)
        figures, result = measure(run, [node.pid], home, cluster.scratch)
        calls = cluster.events("function_called")
    core_s = figures["wall_s"] * cores
    function_s = sum(call["function_s"] for call in calls)
    figures["function_share"] = function_s / core_s
    figures["handover_share"] = (sum(call["call_s"] for call in calls) - function_s) / core_s
    return figures, result


def theirs(job: tuple, home: Path, client, tile: int) -> tuple[dict, np.ndarray]:
    pids = list(client.run(os.getpid).values())
    return measure(partial(on_dask, tile, *job), pids, home, home / "dask")


def compare(job: tuple, home: Path, client, options) -> dict:
    runs = {engine: [] for engine in [*options.memory, "dask"]}
    trials = {tile: theirs(job, home, client, tile)[0]["wall_s"] for tile in options.tiles}
    for _ in range(options.repeats):
        found = []
        for memory in options.memory:
            figures, result = ours(job, home, options.cores, memory)
            runs[memory].append(figures)
            found.append(result)
        if trials:
            figures, expected = theirs(job, home, client, min(trials, key=trials.get))
            runs["dask"].append(figures)
            np.testing.assert_array_equal(found, [expected] * len(found))
    report = {"dask_s_by_tile": {tile: round(wall_s, 2) for tile, wall_s in trials.items()}}
    for engine, own in runs.items():
        medians = {name: statistics.median(run[name] for run in own) for name in (own or [{}])[0]}
        report[engine] = {name: round(value, 3) for name, value in medians.items()}
        report[engine]["wall_s"] = [round(run["wall_s"], 2) for run in own]
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, default="/dev/shm/functions", help="for the input")
    parser.add_argument("--format", default="zstd", choices=["blosc", "zstd", "deflate"])
    parser.add_argument("--functions", nargs="+", choices=FUNCTIONS, default=list(FUNCTIONS))
    parser.add_argument("--series", nargs="+", choices=["year", "all"], default=["year", "all"])
    parser.add_argument("--grid", type=int, nargs=2, default=(300, 600))
    parser.add_argument("--tiles", type=int, nargs="*", default=(38, 75), help="none: no Dask")
    parser.add_argument("--cores", type=int, default=min(16, len(os.sched_getaffinity(0))))
    parser.add_argument("--memory", nargs="+", default=["4GiB", "6GiB"], help="node budgets")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    fields.write(options.folder, [options.format], 7, tuple(options.grid))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    Cluster.settle_time = "0s"  # A real archive is at rest.
    with tempfile.TemporaryDirectory(dir=options.folder) as folder, contextlib.ExitStack() as stack:
        home = Path(folder)
        client = options.tiles and stack.enter_context(
            dask_client(True, home / "dask", uses_flox=False)
        )
        for series in options.series:
            for name in options.functions:
                job = (options.folder / options.format, FUNCTIONS[name], series == "year")
                case = {"format": options.format, "series": series, "function": name}
                print(json.dumps(case | compare(job, home, client, options)), flush=True)


if __name__ == "__main__":
    main()
