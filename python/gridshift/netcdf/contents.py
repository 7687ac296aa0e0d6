"""What would be lost if one NetCDF result took the place of another."""

from __future__ import annotations

from collections.abc import Hashable
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from gridshift.netcdf import labels

_DATE_FIELDS = {"month": 13, "day": 32, "hour": 24, "minute": 60, "second": 60}
"""Each field of a date after the year, with a number that exceeds all its values."""


def lost_steps(file: Path, new: xr.Dataset, may_regroup: bool) -> list[Any]:
    """The dates in `file` that the undecoded dataset `new` lacks.

    If it `may_regroup` them, as into months, a date also counts as kept within a step's bounds.
    """
    with xr.open_dataset(file, engine="netcdf4", decode_cf=False) as old:
        if (dates := labels.dates_of(old)) is None:
            return []
    if (new_dates := labels.dates_of(new)) is None:
        return list(dates)
    steps = _ordinals(dates)
    is_kept = np.isin(steps, _ordinals(new_dates))
    if may_regroup and (bounds := labels.bounds_of(new)) is not None:
        starts, ends = (np.sort(_ordinals(side)) for side in bounds)
        is_kept |= starts.searchsorted(steps, "right") > ends.searchsorted(steps, "right")
    return list(dates[~is_kept])


def changed_variable(file: Path, new_file: Path) -> str | None:
    """A variable of `file` whose values `new_file`, which has all its steps, does not have."""
    import dask.config

    with (
        _open(file) as old,
        _open(new_file) as new,
        dask.config.set(scheduler="synchronous"),
    ):
        if (dates := labels.dates_of(old)) is not None:
            time = labels.time_dim(old)
            new = new.isel({time: np.isin(_ordinals(labels.dates_of(new)), _ordinals(dates))})
            # A longer series may count its dates in other units.
            old = old.drop_vars([time, old[time].attrs.get("bounds")], errors="ignore")
        for name in old.variables:
            if name not in new.variables or not _bare(old[name]).equals(_bare(new[name])):
                return str(name)
    return None


def counts_fewer_steps(file: Path, new_file: Path) -> bool:
    """Whether a statistic in `new_file` was made of fewer values, even in its fullest cell."""

    def most(dataset: xr.Dataset, name: Hashable) -> float:
        counts, time = dataset[name], labels.time_dim(dataset)
        totals = counts.sum([dim for dim in counts.dims if dim == time])
        return float(totals.max().compute(scheduler="synchronous"))

    with _open(file) as old, _open(new_file) as new:
        names = old.filter_by_attrs(standard_name="number_of_observations").keys() & new.keys()
        return any(most(new, name) < most(old, name) for name in names)


def _bare(array: xr.DataArray) -> xr.DataArray:
    return xr.DataArray(array.variable)


def _open(file: Path) -> xr.Dataset:
    return xr.open_dataset(
        file, engine="netcdf4", chunks={}, decode_times=False, decode_timedelta=False
    )


def _ordinals(dates: Any) -> np.ndarray:
    """Numbers that compare as `dates` do, whether those are of pandas or of cftime."""
    ordinals = np.nan_to_num(dates.year).astype("i8")
    for field, limit in (_DATE_FIELDS | {"microsecond": 10**6}).items():
        ordinals = ordinals * limit + np.nan_to_num(getattr(dates, field)).astype("i8")
    return np.asarray(ordinals)
