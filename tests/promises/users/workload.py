"""The requests that clients send, and the answer that each must have."""

import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

from promises.observers.reader import Reader
from promises.record import Recorder
from support import gridshift
from support.data import oracle, synthetic_reference
from support.data.archives import synthetic

SEED = 7
CELLS_FOR_NUMPY = 6
POPULAR_YEARS = (2023, 2022, 2021, 2015, 2003, 1997)
LABELS_TO_A_CHUNK = 10_000
REVISED_HOUR = np.datetime64("2019-07-01T12")


@dataclass(frozen=True)
class Work:
    """A request for some years from the middle of a longer source."""

    name: str
    years: int
    grid: tuple[int, int]
    reduce: str | None = None
    by: str | None = None
    archive: str | None = None
    first_year: int = 2019
    source_ends: int = 2024
    chunk_hours: int = 1
    tile: tuple[int, int] = (15, 20)
    compressors: str | None = "auto"
    revised: bool = False
    # The archive ends where the selection still goes on. All its cells are alike, so that it takes
    # a job as long as any, and yet is small enough to be copied for each.
    living: bool = False

    @property
    def hours(self) -> np.ndarray:
        last_year = self.first_year + self.years - 1
        return synthetic_reference.hours_of(self.first_year, last_year).astype("datetime64[h]")

    @property
    def stored_years(self) -> tuple[int, int]:
        beside = 0 if self.living else 1
        return self.first_year - beside, self.first_year + self.years - 1 + beside

    @property
    def source(self) -> str:
        return self.archive or synthetic(
            f"1980..{self.source_ends}", "{}x{}".format(*self.grid), SEED
        )

    @property
    def request(self) -> oracle.Request:
        period = self.by or ("all" if self.reduce else "year")
        return oracle.Request(
            sel={"time": (self.first_year, self.first_year + self.years - 1 + self.living)},
            chunks={"time": period, "lat": self.tile[0], "lon": self.tile[1]},
            reduce=(self.reduce,) if self.reduce else (),
            by=self.by,
        )

    def values(self, hours, lat, lon) -> np.ndarray:
        cell = (0, 0) if self.living else (lat, lon)
        values = synthetic_reference.values(SEED, self.grid, hours, *cell)
        new = np.float32(0 if self.living else 400)  # Only a lower value moves that median.
        return np.where(self.revised & (hours == REVISED_HOUR), new, values)


class Workload:
    def __init__(self, folder: str, scale: int, crowd: bool):
        """The usual requests read from 10 to 340 MB each, times `scale`."""
        self.slow = Work("wide-median", 2, (60, 80 * scale), "median", "year")
        self.usual = [
            Work("p90", 3, (40, 60 * scale), "quantile:0.9", "year"),
            Work("median", 3, (30, 40 * scale), "median", "year"),
            self.slow,
            Work("rechunk", 2, (20, 30 * scale)),
            Work("mean", 4, (40, 60 * scale), "mean"),
            Work("months", 1, (16, 21), "mean", "month", f"{folder}/days.zarr", chunk_hours=24),
        ]
        self.rare = [
            Work(op, 2, (30, 40 * scale), op, "year") for op in ("var", "sum", "quantile:0.1")
        ]
        self.popular = [
            Work(f"p90-{year}", 2, (30, 40 * scale), "quantile:0.9", "year", first_year=year)
            for year in POPULAR_YEARS[: None if crowd else 1]
        ]
        draft = Work("draft", 2, (4, 5), "mean", "year", first_year=2018, chunk_hours=730)
        draft = replace(draft, compressors=None)  # So that a revised chunk keeps its size.
        self.versions = [
            replace(draft, archive=f"{folder}/draft.zarr"),
            replace(draft, archive=f"{folder}/revised.zarr", name="revised", revised=True),
        ]
        living = Work("living", 3, (40, 60), "median", "year", first_year=2017, chunk_hours=365)
        living = replace(living, living=True, tile=(20, 30))
        self.living = [
            replace(living, archive=f"{folder}/living.zarr"),
            replace(living, archive=f"{folder}/relived.zarr", name="relived", revised=True),
        ]

    def __iter__(self) -> Iterator[Work]:
        return iter((*self.usual, *self.rare, *self.popular, *self.versions, *self.living))


def write_archive(work: Work):
    """Stores the selected years but not the two beside them, so reading those fails the job."""
    hours = synthetic_reference.hours_of(*work.stored_years).astype("datetime64[h]")
    values = np.full((len(hours), *work.grid), np.nan, "f4")
    lat, lon = np.indices(work.grid)
    values[np.isin(hours, work.hours)] = work.values(work.hours[:, None, None], lat, lon)
    dataset = xr.Dataset({"t2m": (("time", "lat", "lon"), values)}, {"time": hours.astype("M8[s]")})
    chunks = (work.chunk_hours, *work.grid)
    encoding = {"t2m": {"chunks": chunks, "fill_value": np.nan, "compressors": work.compressors}}
    encoding["time"] = {"chunks": (LABELS_TO_A_CHUNK,)} if work.living else {}
    dataset.to_zarr(work.archive, encoding=encoding, consolidated=False, write_empty_chunks=False)


def revise(work: Work):
    """Rewrites one hour of an archive, and so one chunk and no metadata."""
    step = (REVISED_HOUR - np.datetime64(f"{work.stored_years[0]}", "h")).astype(int)
    array = zarr.open_array(f"{work.archive}/t2m", mode="r+", zarr_format=3)
    array[step] = work.values(REVISED_HOUR, *np.indices(work.grid))


def record_reference(work: Work, record: Recorder):
    """Records the reference run: one node and no fault, with some cells checked against NumPy."""
    if work.archive:
        write_archive(work)
    with tempfile.TemporaryDirectory() as home:
        dest = Path(home, "reference.zarr")
        report = gridshift("run", work.source, dest, *work.request, "--threads=3", "--memory=1GiB")
        seen = Reader(str(dest), work.name, lambda *_, **__: None).look()
        record(
            "reference",
            work=work.name,
            report=report,
            plan=gridshift("plan", work.source, *work.request),
            chunks=seen["chunks"],
            frame=seen["frame"],
            elements=len(work.hours) * work.grid[0] * work.grid[1],
            input_chunks=len(work.hours) // work.chunk_hours,
            cells_unlike_numpy=cells_unlike_numpy(work, oracle.open_joined(dest)),
        )


def cells_unlike_numpy(work: Work, result: xr.Dataset) -> list[list[int]]:
    cells = np.random.default_rng(SEED).integers(work.grid, size=(CELLS_FOR_NUMPY, 2)).tolist()
    return [cell for cell in cells if not is_like_numpy(work, result, *cell)]


def is_like_numpy(work: Work, result: xr.Dataset, lat: int, lon: int) -> bool:
    series = work.values(work.hours, lat, lon)
    found = result.isel(lat=lat, lon=lon)
    if not work.reduce:
        return np.array_equal(found["t2m"], series, equal_nan=True)
    periods = work.hours.astype(f"M8[{work.by[0].upper()}]") if work.by else np.zeros(len(series))
    parts = [series[periods == period].astype("f8") for period in np.unique(periods)]
    op, _, q = work.reduce.partition(":")
    values = [oracle.reduce_cell(part, op, float(q or 0), "linear") for part in parts]
    counts = [np.count_nonzero(~np.isnan(part)) for part in parts]
    tolerance = oracle.TOLERANCES.get(op, 0)
    counted_once = np.array_equal(np.ravel(found["t2m_count"]), counts)
    return counted_once and np.allclose(np.ravel(found["t2m"]), values, rtol=tolerance, atol=0)
