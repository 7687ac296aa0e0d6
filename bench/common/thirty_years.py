"""Thirty years of temperature: hourly in Zarr and in NetCDF, and daily in Zarr.

A Zarr chunk holds one day. The daily archive links to the same files, and reads the 24 maps of a
day as one map that has 24 times the cells. So one archive's space serves both.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr
import zarr

from bench.common import fields

FIRST_DAY = pd.Timestamp("1991-01-01")
BLOSC = fields.FORMATS["blosc"].codecs[0]


def write_month(folder: Path, grid: tuple[int, int], start: pd.Timestamp):
    first, time = (
        (start - FIRST_DAY).days,
        pd.date_range(start, periods=24 * start.days_in_month, freq="h"),
    )
    levels = np.stack([fields.levels(1, grid, 24 * first + hour) for hour in range(time.size)])
    values = (levels * fields.STEP_K + fields.MIDDLE_K).astype("f4")
    for day, hours in enumerate(values.reshape(-1, 24, *grid), first):
        (folder / f"hourly/t2m/{day}.0.0").write_bytes(BLOSC.encode(hours))
        (folder / f"daily/t2m/{day}.0.0").hardlink_to(folder / f"hourly/t2m/{day}.0.0")
    t2m = xr.DataArray(values, {"time": time} | coordinates(grid), attrs={"units": "K"})
    encoding = {"zlib": True, "complevel": 1, "shuffle": True, "chunksizes": (24, *grid)}
    path = folder / f"netcdf/{start:%Y-%m}.nc"
    t2m.to_dataset(name="t2m").to_netcdf(path, encoding={"t2m": encoding})


def coordinates(grid: tuple[int, int]) -> dict[str, np.ndarray]:
    return {"lat": np.linspace(90, -90, grid[0]), "lon": np.arange(grid[1]) * 360 / grid[1]}


def write_metadata(store: Path, time: pd.DatetimeIndex, chunk: tuple[int, int, int]):
    labels = {"time": time} | coordinates(chunk[1:])
    xr.Dataset(coords=labels).to_zarr(store, zarr_format=2, consolidated=False)
    zarr.open_group(store).create_array(
        "t2m",
        shape=(time.size, *chunk[1:]),
        chunks=chunk,
        dtype="f4",
        fill_value=np.nan,
        compressors=BLOSC,
        attributes={"units": "K", "_ARRAY_DIMENSIONS": list(labels)},
    )


def write(folder: Path, grid: tuple[int, int], years: int = 30):
    """Makes `hourly`, `daily` and `netcdf` in `folder`, unless they are there."""
    if (folder / "netcdf").exists():
        return
    (folder / "netcdf").mkdir(parents=True)
    hours = pd.date_range(FIRST_DAY, f"{FIRST_DAY.year + years - 1}-12-31T23", freq="h")
    write_metadata(folder / "hourly", hours, (24, *grid))
    write_metadata(folder / "daily", hours[::24], (1, 4 * grid[0], 6 * grid[1]))
    months = pd.date_range(FIRST_DAY, periods=12 * years, freq="MS")
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("forkserver")) as workers:
        list(workers.map(write_month, [folder] * months.size, [grid] * months.size, months))
