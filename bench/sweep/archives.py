"""One year of realistic hourly fields (`common/fields.py`), in the layouts of real archives."""

import itertools
import multiprocessing
import os
import time
from dataclasses import dataclass, field
from pathlib import Path

import dask.array
import numcodecs
import numpy as np
import xarray as xr
import zarr

from bench.common import fields

HOURS = 8760
Grid = tuple[int, int]
BLOSC = {"compressors": numcodecs.Blosc("lz4", 5, numcodecs.Blosc.SHUFFLE)}
PACKED = {"dtype": "i2", "scale_factor": fields.STEP_K, "add_offset": fields.MIDDLE_K}
PACKED |= {"_FillValue": -32768, "filters": [numcodecs.Shuffle(2)]}
SETTLE_TIME_S = 11
"""Gridshift reads a file twice if it has changed in the last ten seconds."""


@dataclass(frozen=True)
class Layout:
    """A Zarr store. Without an `encoding`, its chunks are hard links to the year in `maps`."""

    task: dict[str, int]
    """The chunks of Dask's tasks, of about 50 MB."""
    encoding: dict | None = None
    steps: int = HOURS
    frequency: str = "h"
    chunks: dict[str, int] = field(default_factory=lambda: {"time": 1, "level": 1})
    shard_steps: int = 0
    levels: int = 0
    names: tuple[str, ...] = ("t2m",)
    coarsening: int = 1


LAYOUTS = {
    "maps": Layout({"time": 240}, BLOSC),
    "series": Layout({"lat": 32, "lon": 32}, {}, chunks={"lat": 16, "lon": 32}),
    "shards": Layout({"time": 240}, {}, chunks={"time": 12, "lat": 40, "lon": 80}, shard_steps=120),
    "packed": Layout(
        {"time": 240}, PACKED | {"compressors": numcodecs.Zlib(1)}, chunks={"time": 24}
    ),
    "tiny": Layout({"time": 3840}, BLOSC, steps=10 * HOURS, coarsening=4),
    "wind": Layout({"time": 240}, names=("u", "v")),
    "levels": Layout({"time": 20}, steps=730, frequency="12h", levels=12),
    "days": Layout({"time": 365}, steps=7305, frequency="D"),
    "decade": Layout({"time": 240}, steps=10 * HOURS),
}


def path(name: str) -> Path:
    return Path(name if name in ("netcdf", "small.nc") else f"{name}.zarr").absolute()


def kelvin(seed: int, grid: Grid, hours: range, rows: slice = slice(None)) -> np.ndarray:
    maps = [fields.levels(seed, grid, hour)[rows].astype("f4") for hour in hours]
    return np.stack(maps) * fields.STEP_K + fields.MIDDLE_K


def coordinates(grid: Grid, steps: range, frequency: str = "h", levels: int = 0) -> dict:
    times = xr.date_range("2001", periods=steps.stop, freq=frequency)[steps.start :]
    lat, lon = ((np.arange(cells) + 0.5) / cells for cells in grid)
    return {
        "time": times,
        **({"level": 1000 - 50 * np.arange(levels)} if levels else {}),
        "lat": ("lat", 90 - 180 * lat, {"units": "degrees_north"}),
        "lon": ("lon", 360 * lon, {"units": "degrees_east"}),
    }


def create(name: str, grid: Grid) -> None:
    """Writes the metadata and the coordinates of a store."""
    layout = LAYOUTS[name]
    grid = (grid[0] // layout.coarsening, grid[1] // layout.coarsening)
    empty = xr.Dataset(
        coords=coordinates(grid, range(layout.steps), layout.frequency, layout.levels)
    )
    sizes = dict(empty.sizes)
    for variable in layout.names:
        values = dask.array.empty(tuple(sizes.values()), dtype="f4", chunks=-1)
        empty[variable] = (tuple(sizes), values, {"units": "K"})
    encoding = dict(BLOSC if layout.encoding is None else layout.encoding)
    zarr_format = 2 if encoding else 3
    encoding["chunks"] = tuple(layout.chunks.get(dim, size) for dim, size in sizes.items())
    if layout.shard_steps:
        encoding["shards"] = (layout.shard_steps, *grid)
    encodings = dict.fromkeys(layout.names, encoding)
    options = {"mode": "w", "compute": False, "safe_chunks": False}
    empty.to_zarr(path(name), zarr_format=zarr_format, encoding=encodings, **options)


def fill(name: str, seed: int, hours: range, rows: slice) -> None:
    array = zarr.open_array(path(name) / "t2m")
    values = kelvin(seed, array.shape[1:], hours, rows)
    if array.dtype == "i2":
        values = (values - fields.MIDDLE_K) / fields.STEP_K
    array[hours.start : hours.stop, rows] = values


def write_netcdf(file: Path, seed: int, grid: Grid, hours: range) -> None:
    labels = coordinates(grid, hours)
    values = (tuple(labels), kelvin(seed, grid, hours), {"units": "K"})
    deflate = {"zlib": True, "complevel": 1, "shuffle": True, "chunksizes": (1, *grid)}
    encoding = {"t2m": deflate, "time": {"units": "hours since 2001-01-01"}}
    xr.Dataset({"t2m": values}, labels).to_netcdf(file, engine="netcdf4", encoding=encoding)


def link(name: str) -> None:
    layout = LAYOUTS[name]
    levels = [f".{level}" for level in range(layout.levels)] or [""]
    for number, variable in enumerate(layout.names):
        keys = itertools.product(range(layout.steps), levels)
        for hour, (step, level) in enumerate(keys, 1000 * number):
            os.link(
                f"maps.zarr/t2m/{hour % HOURS}.0.0", f"{name}.zarr/{variable}/{step}{level}.0.0"
            )


def cut(steps: int, length: int) -> list[range]:
    return [range(steps)[start : start + length] for start in range(0, steps, length)]


def write_all(seed: int, grid: Grid) -> None:
    """Writes every archive into the working folder, unless they are there."""
    stamp = Path(f"complete-{seed}-{grid[0]}x{grid[1]}")
    if stamp.exists():
        return
    if any(Path().iterdir()):
        raise SystemExit(f"{Path.cwd()} holds other files or archives; name an empty folder")
    parts = []
    for name, layout in LAYOUTS.items():
        create(name, grid)
        if "time" not in layout.chunks:
            bands = cut(grid[0], layout.chunks["lat"])
            parts += [(name, seed, range(HOURS), slice(band.start, band.stop)) for band in bands]
        elif layout.encoding is not None:
            parts += [(name, seed, hours, slice(None)) for hours in cut(layout.steps, 240)]
    path("netcdf").mkdir()
    files = [
        (path("netcdf") / f"{hours.start:04}.nc", seed, grid, hours) for hours in cut(HOURS, 120)
    ]
    with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
        pool.starmap(fill, parts, 1)
        pool.starmap(write_netcdf, [*files, (path("small.nc"), seed, (48, 96), range(264))], 1)
        pool.map(link, [name for name, layout in LAYOUTS.items() if layout.encoding is None])
    fields.link_into_bucket(path("maps"), Path("buckets/sweep/maps.zarr"))
    os.sync()
    time.sleep(SETTLE_TIME_S)
    stamp.touch()
