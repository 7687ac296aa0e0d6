"""Coordinates reach a NetCDF file as they are stored, in units that CDO knows (journal 301).

xarray needs decoded labels to give a result its shape. It cannot always encode them again, and
misreads some epochs. So the stored number of each label is looked up afterwards.
"""

from __future__ import annotations

import re
import warnings
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused

_DECODING = ("units", "calendar", "dtype", "scale_factor", "add_offset", "_Unsigned")
_FRACTIONS = re.compile(r"\s*(milli|micro|nano)seconds? since (.*)")
_PER_SECOND = {"milli": 10**3, "micro": 10**6, "nano": 10**9}
_NO_DATE = np.iinfo("i8").min


def decoded(stored: xr.Variable) -> xr.Variable:
    """The labels that `stored` stands for, or `stored` itself if xarray cannot decode them."""
    variable = stored.to_base_variable().copy(deep=False)
    if isinstance(units := variable.attrs.get("units"), str):
        # cftime ignores an hour without minutes.
        variable.attrs["units"] = re.sub(r"( since .*-\d+[ T]+\d\d?)\s*$", r"\1:00", units)
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            return xr.decode_cf(xr.Dataset({"labels": variable})).variables["labels"].load()
    except (ValueError, OverflowError):
        return stored


def with_decoded_indexes(group: xr.Dataset) -> xr.Dataset:
    return group.assign_coords({dim: decoded(group.variables[dim]) for dim in _encoded(group)})


def _encoded(group: xr.Dataset) -> list[Hashable]:
    """The dimensions whose labels are other than their stored numbers."""
    return [
        dim
        for dim in group.indexes
        if holds_dates(group.variables[dim]) or group[dim].attrs.keys() & _DECODING[2:]
    ]


def holds_dates(variable: xr.Variable) -> bool:
    return variable.dtype.kind in "iuf" and " since " in str(variable.attrs.get("units"))


def time_dim(dataset: xr.Dataset) -> Hashable | None:
    """The dimension whose labels are dates. Among several, the one that is called `time`."""
    dated = [dim for dim in dataset.indexes if holds_dates(dataset.variables[dim])]
    return "time" if "time" in dated else next(iter(dated), None)


def dates_of(dataset: xr.Dataset) -> Any:
    """The index of the undecoded `dataset` along time, or None if it has no dates."""
    time = time_dim(dataset)
    return None if time is None else _dates(dataset.variables[time])


def bounds_of(dataset: xr.Dataset) -> list[Any] | None:
    """The indexes of the starts and of the ends of the steps of `dataset`, if it has those."""
    times = dataset.variables[time_dim(dataset)]
    if (bounds := dataset.variables.get(times.attrs.get("bounds"))) is None:
        return None
    sides = np.sort(bounds.transpose(*times.dims, ...).values).T
    dates = [_dates(xr.Variable("step", sides[at], _meaning(times))) for at in (0, -1)]
    return None if any(side is None for side in dates) else dates


def _dates(stored: xr.Variable) -> Any:
    dates = decoded(stored).to_index()
    return dates if hasattr(dates, "year") else None


def as_stored(shaped: xr.Dataset, groups: Iterable[xr.Dataset]) -> xr.Dataset:
    """Undoes `with_decoded_indexes` in `shaped`, which was made of these undecoded `groups`."""
    groups = list(groups)
    for dim in {dim for group in groups for dim in _encoded(group)} & shaped.variables.keys():
        parts = [
            group.variables[dim].to_base_variable() for group in groups if dim in group.indexes
        ]
        labels = shaped.variables[dim].to_base_variable()
        shaped = shaped.assign_coords({dim: _looked_up(labels, parts)})
    return _in_units_for_cdo(_without_padded_dates(shaped))


def _without_padded_dates(dataset: xr.Dataset) -> xr.Dataset:
    """Drops the dates, such as bounds, that a join has padded and that cftime decodes.

    It would read the padding as the epoch. No coordinate names bounds that are gone.
    """
    for name, dates in dataset.variables.items():
        is_padded = dates.chunks is None and holds_dates(dates) and np.isnan(dates.values).any()
        if not is_padded:
            continue
        # Beside NaN, xarray may decode all distant dates as NaT.
        known = xr.Variable("date", dates.values[~np.isnan(dates.values)], dates.attrs)
        if known.size and decoded(known).dtype == object:
            dataset = dataset.drop_vars([name])
    dataset = dataset.drop_vars(_partly_unknown_bounds(dataset)).copy()
    for variable in dataset.variables.values():
        if str(variable.attrs.get("bounds")) not in dataset.variables:
            variable.attrs.pop("bounds", None)
    return dataset


def _partly_unknown_bounds(dataset: xr.Dataset) -> list[str]:
    """The bounds that lack the edges of cells which `reindex` or a join has added.

    CF forbids those, and CDO's means over them are NaN.
    """
    numbers = (dataset.variables[dim] for dim in dataset.indexes)
    names = {str(labels.attrs.get("bounds")) for labels in numbers if not holds_dates(labels)}
    return [name for name in names & dataset.variables.keys() if dataset[name].isnull().any()]


def _looked_up(labels: xr.Variable, parts: list[xr.Variable]) -> xr.Variable:
    if len({str([part.attrs.get(key) for key in _DECODING]) for part in parts}) == 1:
        stored = xr.Variable(
            "label", np.concatenate([part.values for part in parts]), parts[0].attrs
        )
        index = decoded(stored).to_index()
        is_first = ~index.duplicated()
        places = index[is_first].get_indexer(labels.values.ravel())
        if (places >= 0).all():
            values = stored.values[is_first][places].reshape(labels.shape)
            return xr.Variable(labels.dims, values, stored.attrs)
    # The groups count in different units.
    return xr.conventions.encode_cf_variable(xr.Variable(labels.dims, labels.values, labels.attrs))


def _in_units_for_cdo(dataset: xr.Dataset) -> xr.Dataset:
    """CDO knows no unit below the second, and reads bounds in the units of their times."""
    for name, times in dataset.coords.variables.items():
        if not holds_dates(times):
            continue
        restated = {name: _in_seconds(times)}
        own = times.attrs.get("bounds", times.attrs.get("climatology"))
        if isinstance(own, str) and own in dataset.variables:
            bounds = dataset.variables[own].copy(deep=False)
            bounds.attrs = _meaning(times) | bounds.attrs
            restated[own] = _in_units_of(restated[name], bounds)
        dataset = dataset.assign(restated)
    return dataset


def _meaning(times: xr.Variable) -> dict[str, str]:
    return {key: times.attrs[key] for key in ("units", "calendar") if key in times.attrs}


def _in_seconds(times: xr.Variable) -> xr.Variable:
    """Integers if the times are whole seconds, and otherwise floats."""
    import cftime

    match = _FRACTIONS.fullmatch(times.attrs["units"])
    if not match or times.attrs.keys() & _DECODING[3:]:
        return times
    per_second, epoch = _PER_SECOND[match[1]], match[2]
    masks = [_NO_DATE, times.attrs.get("_FillValue", _NO_DATE)]
    is_date = ~(np.isin(times.values, masks) | np.isnan(times.values))
    wide = times.values.astype("f8" if times.dtype.kind == "f" else "i8")
    seconds, rest = np.divmod(np.where(is_date, wide, 0), per_second)
    if rest.any() and epoch == "1970-01-01":
        # A nearer epoch leaves a float more digits for the fractions.
        days, calendar = seconds[is_date].min() // 86400, times.attrs.get("calendar", "standard")
        seconds = seconds - days * 86400
        epoch = cftime.num2date(days, f"days since {epoch}", calendar).isoformat(" ")
    if rest.any() or not is_date.all():
        seconds = np.where(is_date, seconds + rest / per_second, np.nan)
    stale = ("_FillValue", "missing_value", "actual_range", "valid_range", "valid_min", "valid_max")
    attrs = {key: value for key, value in times.attrs.items() if key not in stale}
    return xr.Variable(times.dims, seconds, attrs | {"units": f"seconds since {epoch}"})


def _in_units_of(times: xr.Variable, bounds: xr.Variable) -> xr.Variable:
    if bounds.attrs["units"] == times.attrs["units"] or (dates := decoded(bounds)) is bounds:
        return bounds
    dates.encoding = _meaning(times) | {"dtype": np.dtype("f8")}
    try:
        encoded = xr.coders.CFDatetimeCoder().encode(dates)
    except ValueError as error:
        raise RequestRefused(
            f"the bounds of time have a date that its calendar lacks: {error}\n"
            "  xarray's convert_calendar leaves bounds as they were. Drop them, or use Gridshift's."
        ) from error
    return xr.Variable(bounds.dims, encoded.values, dates.attrs | _meaning(times))
