"""Forty-five years of three hourly variables in Zarr with zstd, and NumPy's answers for each year.

A chunk holds a day of the whole globe. With an hour to a chunk, a grid this small would measure the
cost of HTTP requests, which is nothing beside a real chunk of 1 GB.
"""

import json
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from datetime import date
from pathlib import Path

import numcodecs
import numpy as np
import xarray as xr
import zarr

from bench.common import fields

YEARS = range(1980, 2025)
VARIABLES = ("t2m", "d2m", "sst")
# The last three are percentiles that no archive precomputes.
QUANTILES = {f"p{n:02}": n / 100 for n in (5, 10, 25, 50, 75, 90, 95, 99, 33, 67, 88)}
HOURS_PER_CHUNK = 24
DEFAULT_GRID = "18x36"


class Archive:
    """A folder with the Zarr store in `zarr`, the answers in `answers`, and `sizes.json`."""

    def __init__(self, folder: Path):
        self.folder = folder
        sizes = json.loads((folder / "sizes.json").read_text())
        self.grid, self._year_bytes = tuple(sizes["grid"]), sizes["year_bytes"]

    @classmethod
    def open_or_write(cls, folder: Path, grid: str) -> "Archive":
        if not (folder / "sizes.json").exists():
            write(folder, tuple(map(int, grid.split("x"))))
        return cls(folder)

    def stored_bytes(self, variable: str, years) -> int:
        return sum(self._year_bytes[f"{variable}-{year}"] for year in years)

    @property
    def total_bytes(self) -> int:
        return sum(self._year_bytes.values())

    @property
    def two_year_bytes(self) -> int:
        """What the request that all times are compared with reads."""
        return self.stored_bytes(VARIABLES[0], YEARS[-2:])

    def expected(self, variable: str, days: range) -> dict[str, np.ndarray]:
        """Each statistic of these days, for the whole globe. They are stored once known."""
        if (path := answers_path(self.folder, variable, days)).exists():
            with np.load(path) as answers:
                return dict(answers)
        chunks = (chunk_path(self.folder, variable, day).read_bytes() for day in days)
        decoded = b"".join(numcodecs.Zstd().decode(chunk) for chunk in chunks)
        values = np.frombuffer(decoded, "f4").reshape(-1, *self.grid)
        rows = [statistics_of(row) for row in np.split(values, self.grid[0], axis=1)]
        answers = {name: np.concatenate([row[name] for row in rows]) for name in rows[0]}
        # Another run may be reading the same archive, so the file appears whole.
        np.savez(partial := path.with_suffix(f".{os.getpid()}.npz"), **answers)
        partial.replace(path)
        return answers


def answers_path(folder: Path, variable: str, days: range) -> Path:
    return folder / f"answers/{variable}-{days.start}-{days.stop}.npz"


def chunk_path(folder: Path, variable: str, day: int) -> Path:
    return folder / f"zarr/{variable}/c/{day}/0/0"


def day_number(year: int, month: int = 1) -> int:
    """The number of the month's first day in the archive. Month 13 is the next year's January."""
    return (date(year + (month - 1) // 12, (month - 1) % 12 + 1, 1) - date(YEARS[0], 1, 1)).days


def days_of(year: int) -> range:
    return range(day_number(year), day_number(year + 1))


def coordinates(grid: tuple[int, int]) -> dict[str, np.ndarray]:
    return {"lat": np.linspace(90, -90, grid[0]), "lon": np.linspace(0, 360, grid[1], False)}


def write(folder: Path, grid: tuple[int, int]):
    write_metadata(folder / "zarr", grid)
    (folder / "answers").mkdir()
    with ProcessPoolExecutor(mp_context=multiprocessing.get_context("forkserver")) as workers:
        tasks = {
            f"{variable}-{year}": workers.submit(write_year, folder, grid, variable, year)
            for variable in VARIABLES
            for year in YEARS
        }
    sizes = {"grid": grid, "year_bytes": {name: task.result() for name, task in tasks.items()}}
    (folder / "sizes.json").write_text(json.dumps(sizes))


def write_metadata(store: Path, grid: tuple[int, int]):
    hours = HOURS_PER_CHUNK * days_of(YEARS[-1]).stop
    labels = {"time": xr.date_range(f"{YEARS[0]}", periods=hours, freq="h")} | coordinates(grid)
    xr.Dataset(coords=labels).to_zarr(store, zarr_format=3, consolidated=False)
    for variable in VARIABLES:
        zarr.open_group(store).create_array(
            variable,
            shape=(hours, *grid),
            chunks=(HOURS_PER_CHUNK, *grid),
            dtype="f4",
            fill_value=np.nan,
            dimension_names=list(labels),
            compressors=[zarr.codecs.ZstdCodec()],
            attributes={"units": "K"},
        )


def write_year(folder: Path, grid: tuple[int, int], variable: str, year: int) -> int:
    """Writes one year's chunks and answers, and returns the chunks' size."""
    seed, days = VARIABLES.index(variable), days_of(year)
    hours = range(HOURS_PER_CHUNK * days.start, HOURS_PER_CHUNK * days.stop)
    levels = np.stack([fields.levels(seed, grid, hour) for hour in hours])
    values = (levels * fields.STEP_K + fields.MIDDLE_K).astype("f4")
    if variable == "sst":
        is_land = fields.patterns(seed, grid)[0] > 1
        values[:, is_land] = np.nan
    stored_bytes = 0
    for day, chunk in zip(days, np.split(values, len(days)), strict=True):
        path = chunk_path(folder, variable, day)
        path.parent.mkdir(parents=True)
        stored_bytes += path.write_bytes(numcodecs.Zstd(0).encode(chunk))
    np.savez(answers_path(folder, variable, days), **statistics_of(values))
    return stored_bytes


def statistics_of(values: np.ndarray) -> dict[str, np.ndarray]:
    """A cell is missing in all hours or in none, so NumPy need not skip missing values."""
    series = np.sort(values.transpose(1, 2, 0)).astype("f8")
    quantiles = np.quantile(series, list(QUANTILES.values()), axis=-1)
    return dict(zip(QUANTILES, quantiles, strict=True)) | {
        "mean": series.mean(axis=-1),
        "max": series.max(axis=-1),
        "min": series.min(axis=-1),
        "count": np.isfinite(series).sum(axis=-1),
    }
