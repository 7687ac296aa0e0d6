"""Two years of realistic hourly temperature, stored the ways that real archives are.

The fields are smooth in space and lie on 65,536 levels, as data that has been through GRIB does.
That is what decides how well they compress, and so how fast they decode. Every format holds
exactly the same values, so one answer serves them all.
"""

import hashlib
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numcodecs
import numpy as np
import xarray as xr
import zarr
from zarr.codecs import ZstdCodec

FIRST_HOUR, HOURS = "2019-01-01", 24 * (365 + 366)
STEP_K, MIDDLE_K = 2**-9, 272.0
WEATHER_PATTERNS = 4
HOURS_PER_TASK = 136


@dataclass(frozen=True)
class Format:
    """How a chunk is stored: its type, and its codecs from the values outwards."""

    dtype: str
    codecs: tuple = ()
    zarr_format: int = 3

    def key(self, hour: int, variable: str = "t2m") -> str:
        return f"{variable}/c/{hour}/0/0" if self.zarr_format == 3 else f"{variable}/{hour}.0.0"


FORMATS = {
    "none": Format("f4"),
    # ARCO-ERA5
    "blosc": Format("f4", (numcodecs.Blosc("lz4", 5, numcodecs.Blosc.SHUFFLE),), 2),
    # zarr-python's default
    "zstd": Format("f4", (numcodecs.Zstd(0),)),
    # NetCDF4
    "deflate": Format("f4", (numcodecs.Shuffle(4), numcodecs.Zlib(4)), 2),
    "int16": Format("i2"),
    "int16-deflate": Format("i2", (numcodecs.Shuffle(2), numcodecs.Zlib(4)), 2),
}


@cache
def patterns(seed: int, grid: tuple[int, int]) -> np.ndarray:
    """Random maps of unit variance, whose amplitude falls with the square of the wavenumber."""
    chance = np.random.default_rng(seed)
    waves = np.hypot(np.fft.fftfreq(grid[0])[:, None] * grid[0], np.arange(grid[1] // 2 + 1))
    shape = (WEATHER_PATTERNS + 1, *waves.shape)
    spectra = (chance.normal(size=shape) + 1j * chance.normal(size=shape)) / (9 + waves**2)
    maps = np.fft.irfft2(spectra, grid)
    return (maps / maps.std(axis=(1, 2), keepdims=True)).astype("f4")


def levels(seed: int, grid: tuple[int, int], hour: int) -> np.ndarray:
    """One hour's map, in steps from the middle: climate, season, day, and drifting weather."""
    terrain, *weather = patterns(seed, grid)
    north = np.linspace(1, -1, grid[0], dtype="f4")[:, None]
    sun = np.cos(2 * np.pi * (np.arange(grid[1]) / grid[1] + hour / 24), dtype="f4")
    season = float(np.cos(2 * np.pi * hour / 8766))
    kelvin = 27 - 45 * north**2 - 12 * season * north + 4 * (1 - north**2) * sun + 3 * terrain
    for number, pattern in enumerate(weather):
        strength = 3 * float(np.sin(hour / (17 + 23.7 * number) + number))
        kelvin += strength * np.roll(pattern, (number + 1) * hour // 2, axis=1)
    return np.clip(np.rint(kelvin / STEP_K), -32767, 32767).astype("i2")


def write_metadata(store: Path, form: Format, grid: tuple[int, int], times, variables):
    coordinates = {
        "time": times,
        "lat": np.linspace(90, -90, grid[0]),
        "lon": np.linspace(0, 360, grid[1], endpoint=False),
    }
    xr.Dataset(coords=coordinates).to_zarr(store, zarr_format=form.zarr_format, consolidated=False)
    attributes = {"units": "K"}
    if form.dtype == "i2":
        attributes |= {"scale_factor": STEP_K, "add_offset": MIDDLE_K}
    if form.zarr_format == 3:
        compressors = [ZstdCodec()] if form.codecs else None
        layout = {"dimension_names": list(coordinates), "compressors": compressors}
    else:
        attributes["_ARRAY_DIMENSIONS"] = list(coordinates)
        layout = {"filters": form.codecs[:-1], "compressors": form.codecs[-1]}
    for variable in variables:
        zarr.open_group(store).create_array(
            variable,
            shape=(len(times), *grid),
            chunks=(1, *grid),
            dtype=form.dtype,
            fill_value=np.nan if form.dtype == "f4" else -32768,
            attributes=attributes,
            **layout,
        )


def write_hours(folder: Path, names: list[str], seed: int, grid: tuple[int, int], hours: range):
    for hour in hours:
        packed = levels(seed, grid, hour)
        values = {"i2": packed, "f4": (packed * STEP_K + MIDDLE_K).astype("f4")}
        for name in names:
            stored = values[FORMATS[name].dtype]
            for codec in FORMATS[name].codecs:
                stored = codec.encode(stored)
            path = folder / name / FORMATS[name].key(hour)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(stored)


def write(folder: Path, names, seed: int, grid: tuple[int, int]):
    """Makes `folder / name` for each of the `names` of formats that is not there yet."""
    names = [name for name in dict.fromkeys(names) if not (folder / name).exists()]
    times = xr.date_range(FIRST_HOUR, periods=HOURS, freq="h")
    for name in names:
        write_metadata(folder / name, FORMATS[name], grid, times, ["t2m"])
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("forkserver")) as workers:
        tasks = [
            workers.submit(
                write_hours, folder, names, seed, grid, range(HOURS)[at:][:HOURS_PER_TASK]
            )
            for at in range(0, HOURS if names else 0, HOURS_PER_TASK)
        ]
        for task in tasks:
            task.result()


def link_into_bucket(store: Path, target: Path):
    """Makes `store` appear at `target` in versitygw's folder, with ETags, without copying it."""
    for path in store.rglob("*"):
        if path.is_file():
            link = target / path.relative_to(store)
            link.parent.mkdir(parents=True, exist_ok=True)
            link.hardlink_to(path)
            if "user.etag" not in os.listxattr(link):
                tag = hashlib.md5(bytes(path)).hexdigest()
                os.setxattr(link, "user.etag", f'"{tag}"'.encode())
