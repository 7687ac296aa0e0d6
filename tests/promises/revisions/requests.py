"""The archives and the requests, each of which is written once for Gridshift and xarray."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr

from support.data.archives import synthetic

PAST_YEAR, FIRST_YEAR = 2016, 2017
GRID = {"lat": np.arange(-82.5, 90, 15), "lon": np.arange(7.5, 360, 15)}
STEPS_IN_A_CHUNK = 100
# Small tiles make many files, so that a fault can strike while they are being published.
TILE = {"lat": 3, "lon": 6}
LONG_TILE = {"lat": 10, "lon": 20}


class Archive:
    """Two stores of 3-hourly values: `past` stays, and `live` grows and is corrected."""

    def __init__(self, folder: Path, rng: np.random.Generator):
        self.folder, self._rng = folder, rng
        self._end = pd.Timestamp(FIRST_YEAR + 2, 1, 1)
        chunks = (STEPS_IN_A_CHUNK, *map(len, GRID.values()))
        encoding = {"t2m": {"chunks": chunks}, "time": {"chunks": (100_000,)}}
        spans = {"past": (f"{PAST_YEAR}", f"{FIRST_YEAR}"), "live": (f"{FIRST_YEAR}", self._end)}
        for name, span in spans.items():
            self._values(*span).to_zarr(folder / name, encoding=encoding, consolidated=False)

    def grow(self) -> slice:
        """Appends some months, and returns their dates."""
        start, self._end = self._end, self._end + self._months(1, 9)
        return self._write(start, self._end, append_dim="time")

    def correct(self) -> slice:
        """Gives one of the last 24 months new values, and returns its dates. It fills half of
        its gaps, and gets no new one, since an update refuses to lose a value."""
        start = self._end - self._months(1, 25)
        end = start + pd.DateOffset(months=1)
        stored = opened(xr, self.folder / "live").sel(time=slice(start, end - pd.Timedelta("1h")))
        return self._write(start, end, stored.isnull().values, region="auto")

    def _months(self, *bounds: int) -> pd.DateOffset:
        return pd.DateOffset(months=int(self._rng.integers(*bounds)))

    def _write(self, start, end, gaps=None, **where) -> slice:
        self._values(start, end, gaps).to_zarr(self.folder / "live", consolidated=False, **where)
        return slice(start, end - pd.Timedelta("1h"))

    def _values(self, start, end, gaps=None) -> xr.Dataset:
        labels = {"time": pd.date_range(start, end, freq="3h", inclusive="left"), **GRID}
        values = self._rng.normal(280, 10, tuple(map(len, labels.values()))).astype("f4")
        drawn = self._rng.random(values.shape)
        values[drawn < 0.01 if gaps is None else gaps & (drawn < 0.5)] = np.nan
        return xr.Dataset({"t2m": (tuple(labels), values, {"units": "K"})}, labels)


def opened(library, location) -> xr.DataArray:
    if library is xr:
        return xr.open_zarr(location, chunks=None, consolidated=False).t2m.astype("f8")
    return library.source(location).t2m


def yearly_p90(library, folder):
    return opened(library, folder / "live").resample(time="YS").quantile(0.9)


def monthly_mean(library, folder):
    return opened(library, folder / "live").resample(time="MS").mean()


def climatology(library, folder):
    return opened(library, folder / "live").groupby("time.month").mean()


def steps_above_a_baseline(library, folder):
    # A comparison with a median of float32 is made in float32, here as in xarray.
    t2m = opened(library, folder / "live").astype("f4")
    return (t2m > t2m.sel(time=f"{FIRST_YEAR}").median("time")).resample(time="YS").sum()


def concatenated_median(library, folder):
    parts = [opened(library, folder / name) for name in ("past", "live")]
    return library.concat(parts, "time").resample(time="MS").median()


def regridded_max(library, folder):
    t2m = opened(library, folder / "live")
    if library is xr:
        area = np.cos(np.deg2rad(t2m.lat)) * t2m.notnull()
        coarse = (t2m * area).coarsen(lat=2, lon=2).sum() / area.coarsen(lat=2, lon=2).sum()
    else:
        coarse = t2m.regrid(xr.Dataset(coords=GRID).coarsen(lat=2, lon=2).mean())
    return coarse.resample(time="MS").max()


MONTHLY = (monthly_mean, concatenated_median, regridded_max)
ON_ARCHIVES = (*MONTHLY, yearly_p90, climatology, steps_above_a_baseline)


def generated(library, years: str, seed: int):
    return opened(library, synthetic(years, "60x80", seed))


def long_p90(library, seed):
    return generated(library, "2019..2020", seed).resample(time="YS").quantile(0.9)


def long_concatenated_median(library, seed):
    parts = [generated(library, year, seed) for year in ("2019", "2020")]
    return library.concat(parts, "time").median("time")


def long_regridded_p90(library, seed):
    return generated(library, "2019..2020", seed).regrid(6).resample(time="YS").quantile(0.9)


def long_deciles(library, seed):
    return generated(library, "2019", seed).quantile(np.arange(1, 10) / 10, "time")


def long_variance(library, seed):
    return generated(library, "2018..2021", seed).var("time")


# These keep the nodes busy for long enough to have something to replay or to checkpoint.
LONG = (long_p90, long_concatenated_median, long_regridded_p90, long_deciles, long_variance)


def spilling_median(library, seed):
    """Its tiles are too large to be compacted, so 2 to 9 nodes all spill about 100 MB of it."""
    return generated(library, "2019..2022", seed).median("time")


@dataclass(frozen=True)
class Request:
    formula: Callable
    source: Path | int
    """The folder of an archive, or the seed of generated values."""
    dates: slice | None = None
    name: str = "t2m"

    def of(self, library):
        result = self.formula(library, self.source).rename(self.name)
        result = result.sel(time=self.dates) if self.dates else result
        tile = TILE if self.formula in ON_ARCHIVES else LONG_TILE
        return result if library is xr else result.chunk(tile)
