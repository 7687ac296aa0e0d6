"""The yearly 90th percentile of the daily maximum of wind speed, beside xarray with flox on Dask.

Both run the same line of xarray on hourly `u` and `v`, with all of this machine's cores. Only
the job is timed, on nodes and workers that are running. Dask gets the best of several settings.
"""

import argparse
import itertools
import json
import logging
import multiprocessing
import os
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr
import zarr
from distributed import Client

import gridshift
from bench.common import fields
from support import Cluster

CORES = len(os.sched_getaffinity(0))
STEP_M_S = 2**-11
SEEDS = {"u": 1, "v": 2}


def wind(name: str, grid: tuple[int, int], hour: int) -> np.ndarray:
    return (fields.levels(SEEDS[name], grid, hour) * STEP_M_S).astype("f4")


def write_day(stores: dict[str, Path], grid: tuple[int, int], day: int) -> np.ndarray:
    """Stores one day in each format, and returns NumPy's maximum of its wind speed."""
    speeds = []
    for hour in range(24 * day, 24 * day + 24):
        maps = {name: wind(name, grid, hour) for name in SEEDS}
        speeds.append(np.hypot(*maps.values(), dtype="f8"))
        for (form, store), (name, stored) in itertools.product(stores.items(), maps.items()):
            for codec in fields.FORMATS[form].codecs:
                stored = codec.encode(stored)
            path = store / fields.FORMATS[form].key(hour).replace("t2m", name)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(stored)
    return np.max(speeds, axis=0)


def write(folder: Path, formats: list[str], grid: tuple[int, int]) -> np.ndarray:
    """Makes an archive in each of the `formats`, unless they are there, and returns the answer."""
    stores = {form: folder / form for form in formats}
    if not all(path.exists() for path in [folder / "answer.npy", *stores.values()]):
        for form, store in stores.items():
            shutil.rmtree(store, ignore_errors=True)
            fields.write_metadata(store, fields.FORMATS[form], grid)
            shutil.copytree(store / "t2m", store / "u")
            (store / "t2m").rename(store / "v")
        days = range(fields.HOURS // 24)
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("forkserver")) as workers:
            daily = list(workers.map(write_day, [stores] * len(days), [grid] * len(days), days))
        years = [np.quantile(year, 0.9, axis=0) for year in (daily[:365], daily[365:])]
        np.save(folder / "answer.npy", years)
    return np.load(folder / "answer.npy")


def daily_maximum(ds):
    return np.hypot(ds.u, ds.v).resample(time="D").max()


def on_gridshift(cluster: Cluster, source: Path, dest: Path):
    p90 = daily_maximum(gridshift.source(source)).resample(time="YS").quantile(0.9)
    p90.to_zarr(dest, cluster=cluster.location)


def on_dask(source: Path, dest: Path, days_to_a_task: int):
    """Tasks hold whole days, so flox takes the maxima blockwise. A quantile needs whole years."""
    ds = xr.open_zarr(source, chunks={"time": 24 * days_to_a_task}, consolidated=False)
    with xr.set_options(use_flox=True):
        daily = daily_maximum(ds).chunk(time=xr.groupers.TimeResampler("YS"), lat=12, lon=-1)
        p90 = daily.resample(time="YS").quantile(0.9)
    p90.to_dataset(name="u").drop_encoding().to_zarr(dest, consolidated=False)


def dask_client(uses_zarrs: bool, scratch: Path, uses_flox=True) -> Client:
    """One single-threaded worker a core. They read these variables when they import zarr."""
    pipeline = (
        "zarrs.ZarrsCodecPipeline"
        if uses_zarrs
        else "zarr.core.codec_pipeline.BatchedCodecPipeline"
    )
    os.environ["ZARR_CODEC_PIPELINE__PATH"] = pipeline
    os.environ["ZARR_THREADING__MAX_WORKERS"] = os.environ["RAYON_NUM_THREADS"] = "1"
    zarr.config.refresh()
    quiet = {"dashboard_address": None, "silence_logs": logging.CRITICAL}
    client = Client(
        n_workers=len(os.sched_getaffinity(0)),
        threads_per_worker=1,
        memory_limit=0,
        local_directory=scratch,
        **quiet,
    )
    modules = ["zarr", "xarray", "dask.array", *["flox.xarray"] * uses_flox]
    client.run(lambda: [__import__(name).__name__ for name in modules])
    return client


def timed(run, home: Path, answer: np.ndarray, rtol: float, *arguments) -> float:
    """The seconds that `run(dest)` takes. Ends the benchmark if its result is not `answer`."""
    dest, start = Path(tempfile.mkdtemp(dir=home)) / "p90", time.perf_counter()
    run(dest, *arguments)
    wall_s = time.perf_counter() - start
    found = xr.open_zarr(dest, chunks=None, consolidated=False)["u"].transpose("time", ...)
    np.testing.assert_allclose(found, answer, rtol=rtol)
    return round(wall_s, 2)


def measure(source: Path, answer: np.ndarray, home: Path, options) -> dict:
    def ours() -> float:
        return timed(lambda dest: on_gridshift(cluster, source, dest), home, answer, 1e-15)

    def theirs(days: int) -> float:  # xarray computes in float32.
        return timed(lambda dest: on_dask(source, dest, days), home, answer, 1e-6)

    stored_bytes = sum(path.stat().st_size for path in source.rglob("*") if path.is_file())
    runs: dict = {"stored_gb": round(stored_bytes / 1e9, 1), "trials": {}, "dask_s": []}
    with Cluster(Path(tempfile.mkdtemp(dir=home))) as cluster:
        cluster.add(1, f"--threads={CORES}", "--memory=4GiB")
        runs["gridshift_s"] = [ours() for _ in range(options.repeats * options.no_dask)]
        if options.no_dask:
            return runs
        trials = {}
        for uses_zarrs in (False, True):
            with dask_client(uses_zarrs, home):
                theirs(options.days[-1])  # Compiles flox's kernels, and warms the workers.
                trials |= {(uses_zarrs, days): theirs(days) for days in options.days}
        runs["trials"] = {f"zarrs={zarrs} days={days}": s for (zarrs, days), s in trials.items()}
        uses_zarrs, days = min(trials, key=trials.get)
        with dask_client(uses_zarrs, home):
            theirs(days)
            for _ in range(options.repeats):
                runs["gridshift_s"].append(ours())
                runs["dask_s"].append(theirs(days))
    runs["ratio"] = round(
        statistics.median(runs["dask_s"]) / statistics.median(runs["gridshift_s"]), 1
    )
    return runs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, default="/dev/shm/wind", help="for the archives")
    parser.add_argument(
        "--formats", nargs="+", default=["blosc", "zstd"], choices=["blosc", "zstd", "deflate"]
    )
    parser.add_argument("--grid", type=int, nargs=2, default=(300, 600))
    parser.add_argument("--days", type=int, nargs="+", default=(4, 8, 12), help="in a Dask task")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-dask", action="store_true")
    options = parser.parse_args()
    answer = write(options.folder, options.formats, tuple(options.grid))
    for form in options.formats * bool(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.folder) as home:
            runs = measure(options.folder / form, answer, Path(home), options)
        print(json.dumps({"format": form, "cores": CORES} | runs), flush=True)


if __name__ == "__main__":
    main()
