"""Climatologies of thirty years, beside xarray with flox and xclim on Dask, and beside CDO.

Each job is timed from opening its input to its stored result, on nodes and workers that are
running, with all of this machine's cores. Memory is the peak of the sum over all their processes.
Every result is compared with plain xarray's on a corner of the grid.
"""

import argparse
import contextlib
import itertools
import json
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import xarray as xr
from xclim.core.calendar import percentile_doy, resample_doy

import gridshift
from bench.common import thirty_years
from bench.speed.wind_speed import CORES, dask_client
from support import Cluster, Peak

CORNER = {"lat": slice(2), "lon": slice(3)}


def monthly_mean(t2m):
    return t2m.groupby("time.month").mean()


def anomalies(t2m):
    return (t2m.groupby("time.month") - monthly_mean(t2m)).astype("f4")


def anomalies_by_blocks(t2m):
    """The fastest way found on Dask: the means are computed first, and each task subtracts them."""
    means = monthly_mean(t2m).compute().values
    months = t2m.time.dt.month.chunk(time=t2m.chunksizes["time"]).data[:, None, None] - 1
    subtract = lambda block, months: block - means[months[:, 0, 0]]  # noqa: E731
    return t2m.copy(data=t2m.data.map_blocks(subtract, months, dtype="f4"))


def p90(tmax):
    windows = tmax.rolling(time=5, center=True).construct("window").groupby("time.dayofyear")
    return windows.quantile(0.9, ["time", "window"], method="median_unbiased")


def tx90p(t2m):
    tmax = t2m.resample(time="D").max()
    return (tmax.groupby("time.dayofyear") > p90(tmax)).resample(time="YS").sum()


def xclim_p90(tmax):
    return percentile_doy(tmax, per=90, copy=False).squeeze("percentiles", drop=True)


def xclim_tx90p(tmax):
    return (tmax > resample_doy(xclim_p90(tmax), tmax)).resample(time="YS").sum()


def on_series(function, daily: xr.DataArray, cells: int) -> xr.DataArray:
    """`function` of blocks that are whole in time. xclim is faster so than on Dask arrays."""
    rows = max(1, cells // daily.lon.size)
    series = daily.chunk(time=-1, lat=rows, lon=min(cells, daily.lon.size))
    first = function(
        daily.isel(lat=[0], lon=[0]).copy(data=np.zeros((daily.time.size, 1, 1), "f4"))
    )
    (dim,) = set(first.dims) - {"lat", "lon"}
    template = series.isel(time=0, drop=True).expand_dims({dim: first[dim]}).astype(first.dtype)
    template = template.chunk({dim: -1})
    return series.map_blocks(lambda block: function(block).transpose(dim, ...), template=template)


# For each job: its archive, what Gridshift runs, and what Dask runs.
JOBS = {
    "monthly mean": ("hourly", monthly_mean, lambda t2m, _: monthly_mean(t2m)),
    "anomalies": ("hourly", anomalies, lambda t2m, _: anomalies_by_blocks(t2m)),
    "anomalies as typed": ("hourly", anomalies, lambda t2m, _: anomalies(t2m)),
    "p90": ("daily", p90, lambda tmax, cells: on_series(xclim_p90, tmax, cells)),
    "TX90p": (
        "hourly",
        tx90p,
        lambda t2m, cells: on_series(xclim_tx90p, t2m.resample(time="D").max(), cells),
    ),
}


def cdo(job: str, files: list[Path], dest: Path):
    """CDO's operators use one core, so a process runs for each month's file, on all cores."""

    def run(*arguments):
        subprocess.run(["cdo", "-s", *map(str, arguments)], check=True, capture_output=True)

    def mean_of(month: int):
        own = files[month::12]
        steps = sum(24 * xr.date_range(file.stem, periods=1).days_in_month[0] for file in own)
        sums = [dest / f"sum-{file.name}" for file in own]
        run(f"divc,{steps}", "-timsum", "-cat", *sums, dest / f"mean-{month}.nc")

    dest.mkdir()
    with ThreadPoolExecutor(CORES) as pool:
        list(
            pool.map(
                lambda file: run("-b", "F64", "timsum", file, dest / f"sum-{file.name}"), files
            )
        )
        list(pool.map(mean_of, range(12)))
        if job == "anomalies":
            means = [dest / f"mean-{number % 12}.nc" for number in range(len(files))]
            list(pool.map(lambda own, mean: run("sub", own, mean, dest / own.name), files, means))


def corner_of(dest: Path, job: str) -> np.ndarray:
    """The values of a result in the corner. Of anomalies, those of the first January."""
    if (dest / "mean-0.nc").exists():
        names = ["1991-01.nc"] if job == "anomalies" else [f"mean-{own}.nc" for own in range(12)]
        return np.concatenate([xr.load_dataset(dest / own).t2m.isel(CORNER) for own in names])
    result = xr.open_zarr(dest, chunks=None, consolidated=False).t2m.isel(CORNER)
    return result.transpose(..., "lat", "lon")[:744].values


def resident_bytes(pids: list[int]) -> int:
    """Of the processes `pids`, or without any, of the CDO processes that this one has started."""
    total, started = 0, [] if pids else psutil.Process().children()
    for process in [*map(psutil.Process, pids), *started]:
        with contextlib.suppress(psutil.Error):
            total += process.memory_info().rss if pids or process.name() == "cdo" else 0
    return total


def measure(report: dict, run, pids: list[int], expected: np.ndarray, home: Path):
    """Prints the time and the memory of `run(dest)`. Ends the benchmark if its result is wrong."""
    dest = Path(tempfile.mkdtemp(dir=home)) / "result"
    with Peak(lambda: resident_bytes(pids), interval_s=0.1) as memory:
        start = time.perf_counter()
        run(dest)
        wall_s = time.perf_counter() - start
    # The peers add in float32.
    np.testing.assert_allclose(corner_of(dest, report["job"]), expected[:744], atol=0.05)
    shutil.rmtree(dest)
    print(
        json.dumps(report | {"s": round(wall_s, 2), "gb": round(memory.value / 1e9, 1)}), flush=True
    )


def run_job(job: str, home: Path, options):
    archive, ours, theirs = JOBS[job]
    source, files = options.folder / archive, sorted((options.folder / "netcdf").iterdir())
    corner = corner_input(source)
    with xr.set_options(use_flox=False):
        expected = ours(corner).transpose(..., "lat", "lon").values
    has_cdo = job in ("monthly mean", "anomalies") and "cdo" in options.engines
    for form in [source] * ("gridshift" in options.engines) + [files[0].parent] * has_cdo:
        with Cluster(Path(tempfile.mkdtemp(dir=home))) as cluster:
            (node,) = cluster.add(1, f"--threads={CORES}", "--memory=8GiB")

            def on_gridshift(dest, form=form, cluster=cluster):
                lazy = ours(gridshift.source(form).t2m).rename("t2m")
                lazy.to_zarr(dest, cluster=cluster.location, compact=True, codec=options.codec)

            report = {"job": job, "input": form.name, "engine": "gridshift"}
            for _ in range(options.repeats):
                measure(report, on_gridshift, [node.pid], expected, home)
        if form != source:
            measure(
                report | {"engine": "cdo"}, lambda dest: cdo(job, files, dest), [], expected, home
            )
    if "dask" not in options.engines:
        return
    if job in ("p90", "TX90p"):  # xclim stretches 365 thresholds over 366 days.
        in_xclim = (
            xclim_p90(corner) if job == "p90" else xclim_tx90p(corner.resample(time="D").max())
        )
        expected = in_xclim.transpose(..., "lat", "lon").values
    with dask_client(uses_zarrs=True, scratch=home) as client:
        pids = list(client.run(lambda: __import__("xclim") and psutil.Process().pid).values())
        sizes = options.cells if job in ("p90", "TX90p") else [None]
        for days, cells in itertools.product(options.days, sizes):

            def on_dask(dest, days=days, cells=cells):
                steps = days * (24 if archive == "hourly" else 1)
                t2m = xr.open_zarr(source, chunks={"time": steps}, consolidated=False).t2m
                result = theirs(t2m, cells).rename("t2m").drop_attrs().drop_encoding()
                result = result.chunk(time=steps) if "anomalies" in job else result
                encoding = {"t2m": {"compressors": [thirty_years.BLOSC]}}
                result.to_zarr(dest, zarr_format=2, consolidated=False, encoding=encoding)

            report = {"job": job, "input": archive, "engine": "dask", "days": days, "cells": cells}
            measure(report, on_dask, pids, expected, home)


def corner_input(source: Path) -> xr.DataArray:
    """The corner of an archive, without zarr-python's cost for each of its 10,958 chunks."""
    t2m = xr.open_zarr(source, chunks=None, consolidated=False).t2m

    def read(day: int) -> np.ndarray:
        stored = thirty_years.BLOSC.decode((source / f"t2m/{day}.0.0").read_bytes())
        return np.frombuffer(stored, "f4").reshape(-1, *t2m.shape[1:])[:, *CORNER.values()].copy()

    with ThreadPoolExecutor(CORES) as pool:
        days = pool.map(read, range(t2m.time.size // t2m.encoding["chunks"][0]))
        return t2m.isel(CORNER).copy(data=np.concatenate(list(days)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--folder", type=Path, default="/dev/shm/climatology", help="for the archives")
    add("--grid", type=int, nargs=2, default=(128, 144), help="of the hourly archives")
    add("--years", type=int, default=30, help="fewer, for a trial")
    add(
        "--jobs", nargs="+", default=[job for job in JOBS if "typed" not in job], choices=list(JOBS)
    )
    add("--days", type=int, nargs="+", default=(183, 366), help="in a task of Dask")
    add("--cells", type=int, nargs="+", default=(288,), help="in a block that xclim is given")
    add("--codec", default="blosc", help="of Gridshift's results; Dask's is Blosc too")
    add("--repeats", type=int, default=3, help="of Gridshift")
    engines = ["gridshift", "dask", "cdo"]
    add("--engines", nargs="+", default=engines, choices=engines, help="CDO's input is NetCDF")
    options = parser.parse_args()
    thirty_years.write(options.folder, tuple(options.grid), options.years)
    for name in ("hourly", "netcdf"):
        stored = sum(path.stat().st_size for path in (options.folder / name).rglob("*"))
        print(json.dumps({"input": name, "stored_gb": round(stored / 1e9, 1), "cores": CORES}))
    for job in options.jobs:
        with tempfile.TemporaryDirectory(dir=options.folder) as home:
            run_job(job, Path(home), options)


if __name__ == "__main__":
    main()
