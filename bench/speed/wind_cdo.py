"""The yearly 98th percentile of hourly wind speed from NetCDF files, beside CDO.

CDO's operators use one core, so a process runs for each year's file, on all cores. Its percentile
comes from a histogram between each cell's extremes, so it is an approximation.
"""

import argparse
import json
import multiprocessing
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr

import gridshift
from bench.common import thirty_years
from bench.speed.indices import timed
from bench.speed.wind_speed import CORES, SEEDS, wind
from support import Cluster


def write_year(path: Path, grid: tuple[int, int]):
    time = xr.date_range(path.stem, f"{path.stem}-12-31T23", freq="h")
    first = 24 * (time[0] - thirty_years.FIRST_DAY).days
    labels = {"time": time} | thirty_years.coordinates(grid)
    xr.Dataset(coords=labels).to_netcdf(path)
    with netCDF4.Dataset(path, "a") as file:
        for name in SEEDS:
            stored = file.createVariable(
                name, "f4", tuple(labels), zlib=True, complevel=1, chunksizes=(24, *grid)
            )
            for day in range(0, time.size, 24):
                stored[day : day + 24] = [wind(name, grid, first + day + at) for at in range(24)]


def with_cdo(file: Path, home: Path):
    """The speeds are stored without compression, since CDO reads them three times."""
    speed = home / f"speed-{file.name}"
    for arguments in (
        ["-f", "nc2", "expr,u=sqrt(u*u+v*v)", file, speed],
        ["timpctl,98", speed, "-timmin", speed, "-timmax", speed, home / file.name],
    ):
        subprocess.run(["cdo", "-s", *arguments], check=True, capture_output=True)
    speed.unlink()


def measure(files: list[Path], home: Path, repeats: int):
    report = {"job": "wind p98", "input": "netcdf"}
    with Cluster(home) as cluster, ThreadPoolExecutor(CORES) as pool:
        # The files are new, but stand for an archive at rest.
        (node,) = cluster.add(1, f"--threads={CORES}", "--memory=8GiB", "--settle-time=0s")

        def on_gridshift() -> xr.DataArray:
            ds = gridshift.source(files[0].parent)
            lazy = np.hypot(ds.u, ds.v).resample(time="YS").quantile(0.98)
            return lazy.compute(cluster=cluster.location, temp_store=home)

        def on_cdo():
            list(pool.map(with_cdo, files, [home] * len(files)))

        timed(report | {"engine": "cdo"}, on_cdo, [])
        for _ in range(repeats):
            ours = timed(report | {"engine": "gridshift"}, on_gridshift, [node.pid])
    first = xr.open_dataset(files[0]).isel(lat=slice(2)).astype("f8")
    np.testing.assert_allclose(ours[0, :2], np.hypot(first.u, first.v).quantile(0.98, "time"))
    theirs = np.concatenate([xr.load_dataset(home / file.name).u for file in files])
    print(json.dumps(report | {"max_error_of_cdo_m_s": float(abs(theirs - ours.values).max())}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--folder", type=Path, default="/dev/shm", help="for a temporary archive")
    add("--grid", type=int, nargs=2, default=(128, 144))
    add("--years", type=int, default=30, help="fewer, for a trial")
    add("--repeats", type=int, default=3, help="of Gridshift")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as home:
        source, years = Path(home, "netcdf"), range(options.years)
        source.mkdir()
        files = [source / f"{thirty_years.FIRST_DAY.year + year}.nc" for year in years]
        with ProcessPoolExecutor(mp_context=multiprocessing.get_context("forkserver")) as workers:
            list(workers.map(write_year, files, [tuple(options.grid)] * len(files)))
        stored_gb = round(sum(file.stat().st_size for file in files) / 1e9, 1)
        print(json.dumps({"input": "netcdf", "stored_gb": stored_gb, "cores": CORES}), flush=True)
        measure(files, Path(home), options.repeats)


if __name__ == "__main__":
    main()
