"""The main job from 24 monthly GRIB files of 16 bits, against cfgrib with Dask and against CDO.

Each run starts its own node with an empty index cache, so the times include indexing. Dask's
start-up and the making of cfgrib's index files are not timed. Dask must get the same values. CDO is
approximate, and is timed once on the simple packing.
"""

import os
import shutil
import tempfile
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import xarray as xr

from bench.common import fields
from bench.speed.netcdf import SEED, common_options, report, time_cdo, time_dask, timed
from support import gridshift
from support.data.grib import T2M, dated, message

PACKINGS = ("grid_simple", "grid_ccsds")
JOB = ("--chunks=time=year,latitude=75,longitude=75", "--by=year", "--reduce=quantile:0.9")


def write_month(folder: Path, packing: str, hours: np.ndarray, grid):
    with open(folder / packing / f"{hours[0]:05}.grib", "wb") as file:
        for hour in hours.tolist():
            kelvin = fields.levels(SEED, grid, hour) * fields.STEP_K + fields.MIDDLE_K
            time = np.datetime64(fields.FIRST_HOUR, "h") + hour
            file.write(message(kelvin, packing=packing, **T2M[2], **dated(time)))


def write(folder: Path, grid):
    dates = xr.date_range(fields.FIRST_HOUR, periods=fields.HOURS, freq="h")
    months = np.split(np.arange(fields.HOURS), np.flatnonzero(np.diff(dates.month)) + 1)
    with ProcessPoolExecutor(mp_context=get_context("forkserver")) as workers:
        for packing in PACKINGS:
            (folder / packing).mkdir()
        each = ((packing, hours) for packing in PACKINGS for hours in months)
        for task in [workers.submit(write_month, folder, *month, grid) for month in each]:
            task.result()


def compare(folder: Path, packing: str, options):
    node = ("--nodes=1", f"--threads={options.threads}", "--memory=8GiB", "--settle-time=0s")
    dest, ours, theirs = folder / "out" / packing, [], []
    for repeat in range(options.repeats):
        shutil.rmtree(dest, ignore_errors=True)
        cold = {"XDG_CACHE_HOME": tempfile.mkdtemp(dir=folder)}
        ours.append(timed("run", folder / packing, dest, *JOB, *node, env=cold))
        if repeat < options.dask_repeats:
            theirs.append(time_dask(folder, packing))
    print(packing, gridshift("describe", folder / packing, env=cold)["variables"]["t2m"]["shape"])
    report("Gridshift", ours)
    report("Dask", theirs)


def main():
    options = common_options(__doc__).parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        write(Path(folder), tuple(options.grid))
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.threads])
        for packing in PACKINGS:
            compare(Path(folder), packing, options)
        time_cdo(Path(folder), options.threads, PACKINGS[0], "*.grib", "2t")


if __name__ == "__main__":
    main()
