"""An area-weighted mean beside xarray on Dask and CDO, and bootstrapped TX90p beside xclim.

It uses the archives of `climatology.py`, and times and measures in the same way. xclim's bootstrap
takes seconds for each cell, so it is given a few cells on each core, in memory and without Dask,
and its time is scaled to the grid. Its counts are compared with Gridshift's.
"""

import argparse
import json
import multiprocessing
import subprocess
import tempfile
import time
import warnings
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import xarray as xr

import gridshift
from bench.common import thirty_years
from bench.speed.climatology import resident_bytes
from bench.speed.wind_speed import CORES, dask_client
from support import Cluster, Peak

# xclim refuses to bootstrap unless a year lies outside the base period.
BASE = slice("1991", "2019")


def timed(report: dict, run, pids: list[int]):
    """Prints the time and the peak memory of `run()`, and returns its result."""
    with Peak(lambda: resident_bytes(pids), interval_s=0.1) as memory:
        start = time.perf_counter()
        result = run()
        wall_s = time.perf_counter() - start
    print(
        json.dumps(report | {"s": round(wall_s, 2), "gb": round(memory.value / 1e9, 1)}), flush=True
    )
    return result


def on_gridshift(job: str, build, source: Path, repeats: int) -> xr.DataArray:
    with tempfile.TemporaryDirectory(dir=source.parent) as home, Cluster(Path(home)) as cluster:
        (node,) = cluster.add(1, f"--threads={CORES}", "--memory=24GiB", "--cache=0")

        def run():
            lazy = build(gridshift.source(source).t2m)
            return lazy.compute(cluster=cluster.location, temp_store=home)

        report = {"job": job, "input": source.name, "engine": "gridshift"}
        return [timed(report, run, [node.pid]) for _ in range(repeats)][-1]


def global_mean(t2m):
    return t2m.weighted(np.cos(np.deg2rad(t2m.lat))).mean(["lat", "lon"])


def with_cdo(files: list[Path], home: Path):
    """CDO's operators use one core, so a process runs for each month's file, on all cores."""

    def run(file: Path):
        command = ["cdo", "-s", "fldmean", "-setgrid,grid.txt", file, file.name]
        subprocess.run(command, cwd=home, check=True, capture_output=True)

    with ThreadPoolExecutor(CORES) as pool:
        list(pool.map(run, files))


def weighted_mean(folder: Path, options):
    ours = on_gridshift("mean", global_mean, folder / "hourly", options.repeats)
    on_gridshift("mean", global_mean, folder / "netcdf", options.repeats)
    files, (rows, columns) = sorted((folder / "netcdf").iterdir()), options.grid
    with tempfile.TemporaryDirectory(dir=folder) as home:
        grid = {"gridtype": "lonlat", "xsize": columns, "xfirst": 0, "xinc": 360 / columns}
        grid |= {"ysize": rows, "yfirst": 90, "yinc": -180 / (rows - 1)}
        Path(home, "grid.txt").write_text("".join(f"{key} = {it}\n" for key, it in grid.items()))
        report = {"job": "mean", "input": "netcdf", "engine": "cdo"}
        timed(report, lambda: with_cdo(files, Path(home)), [])
        first = xr.load_dataset(Path(home, files[0].name)).t2m.squeeze()
        np.testing.assert_allclose(first, ours[: first.size], atol=0.05)
        with dask_client(uses_zarrs=True, scratch=Path(home)) as client:
            pids = list(client.run(lambda: psutil.Process().pid).values())
            for days in options.days:

                def on_dask(chunks={"time": 24 * days}):  # noqa: B006
                    t2m = xr.open_zarr(folder / "hourly", chunks=chunks, consolidated=False).t2m
                    return global_mean(t2m).compute()

                report = {
                    "job": "mean",
                    "input": "hourly",
                    "engine": f"dask, {days} days to a task",
                }
                np.testing.assert_allclose(timed(report, on_dask, pids), ours, rtol=1e-9)


def with_xclim(daily: xr.DataArray) -> tuple[float, xr.DataArray]:
    from xclim import compute
    from xclim.core.calendar import percentile_doy

    warnings.simplefilter("ignore")
    start = time.perf_counter()
    limits = percentile_doy(daily.sel(time=BASE), per=90).sel(percentiles=90)
    counts = compute.tx90p(daily, limits, bootstrap=True)
    return time.perf_counter() - start, counts


def bootstrap(folder: Path, options):
    def tx90p(tmax):
        return gridshift.climate.tx90p(tmax, BASE, bootstrap=True)

    ours = on_gridshift("bootstrap", tx90p, folder / "daily", options.repeats)
    tmax = gridshift.source(folder / "daily").t2m
    sample = tmax.isel(lat=np.linspace(0, tmax.lat.size - 1, CORES, dtype=int))
    sample = sample.isel(lon=slice(options.cells)).compute()
    with ProcessPoolExecutor(CORES, multiprocessing.get_context("spawn")) as pool:
        seconds, rows = zip(
            *pool.map(with_xclim, [sample[:, row] for row in range(CORES)]), strict=True
        )
        call_s, _ = pool.submit(with_xclim, sample[:, 0, :1]).result()
    theirs = xr.concat(rows, "lat").transpose(*ours.dims)
    difference = abs(theirs.values - ours.sel(lat=sample.lat, lon=sample.lon).values)
    # What xclim takes for a single cell is its cost for a call, which larger blocks would share.
    each_cell_s = (np.mean(seconds) - call_s) / (options.cells - 1)
    scaled_s = each_cell_s * ours[0].size / CORES
    report = {"job": "bootstrap", "engine": "xclim", "cells": theirs[0].size, "of": ours[0].size}
    report |= {"s": round(np.mean(seconds), 1), "scaled_s": round(scaled_s)}
    report |= {"share_unequal": (difference > 1e-9).mean(), "max_days": difference.max()}
    print(json.dumps(report), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--folder", type=Path, default="/dev/shm/climatology", help="for the archives")
    add("--grid", type=int, nargs=2, default=(128, 144), help="of the hourly archives")
    add("--jobs", nargs="+", default=["mean", "bootstrap"], choices=["mean", "bootstrap"])
    add("--days", type=int, nargs="+", default=(92, 183, 366), help="in a task of Dask")
    add("--cells", type=int, default=32, help="that xclim is given on each core")
    add("--repeats", type=int, default=3, help="of Gridshift")
    options = parser.parse_args()
    thirty_years.write(options.folder, tuple(options.grid))
    for job in options.jobs:
        {"mean": weighted_mean, "bootstrap": bootstrap}[job](options.folder, options)


if __name__ == "__main__":
    main()
