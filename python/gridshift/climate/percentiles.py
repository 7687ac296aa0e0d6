"""Percentiles by day of the year, in four conventions, and the days that exceed them."""

from __future__ import annotations

from typing import Any, Literal

import numpy as np
import xarray as xr

from gridshift.api.dataset import DataArray
from gridshift.climate.daily import along_days, days_of
from gridshift.errors import RequestRefused

Convention = Literal["xclim", "climdex", "hobday", "cdo"]

_DEFAULTS = {
    "xclim": (5, "median_unbiased"),
    "climdex": (5, "median_unbiased"),
    "hobday": (11, "linear"),
    "cdo": (5, "inverted_cdf"),
}
"""The window and the quantile method of each convention."""
_GREGORIAN = ("standard", "gregorian", "proleptic_gregorian", "julian")
_FEBRUARY_28, _FEBRUARY_29, _MARCH_1 = 228, 229, 301
_HOBDAY_SMOOTHING_DAYS = 31
_MAX_BOOTSTRAP_YEARS = 64


@along_days
def percentile_doy(
    daily: DataArray,
    window: int | None = None,
    per: float = 10,
    *,
    base: slice | None = None,
    convention: Convention = "xclim",
) -> DataArray:
    """The exact percentile of all values within a centred window around each day of the year.

    The result has the dimension `dayofyear` in xclim's convention. In the others it has
    `monthday`, which is 229 for 29 February. docs/climate.md compares them.

    Parameters
    ----------
    window
        An odd number of days: by default 5, or 11 for "hobday".
    per
        The percentile, from 0 to 100.
    base
        The base period, as in `slice("1961", "1990")`. By default all of `daily`.
    """
    window = _window(window, convention)
    time = days_of(daily)
    first, stop = _span(time, base)
    reach, keys = window // 2, _monthday(time).values
    if convention == "climdex":  # Each year is padded with its own other end.
        years = _whole_years(time[first:stop], "climdex's convention")
        own = [first + days[~_is_leap_day(time[first + days])] for days in years]
        positions = np.concatenate([np.pad(days, reach, "wrap") for days in own])
        keys = np.concatenate([np.pad(keys[days], reach) for days in own])
    elif convention == "hobday":  # Windows reach beyond the base period.
        positions = np.arange(max(first - reach, 0), min(stop + reach, time.size))
        keys = np.where((positions >= first) & (positions < stop), keys[positions], 0)
    elif convention == "cdo":  # Only whole windows count.
        positions, keys = np.arange(first, stop), np.pad(keys[first + reach : stop - reach], reach)
    else:
        positions = np.arange(first, stop)
    days = daily.isel(time=positions)
    group: Any = "time.dayofyear"
    if convention != "xclim":
        group = xr.DataArray(keys, {"time": days["time"].variable}, name="monthday")
    windows = days.rolling(time=window, center=True).construct("window").groupby(group)
    result: DataArray = windows.quantile(
        per / 100, ["time", "window"], method=_DEFAULTS[convention][1]
    )
    if convention == "xclim":
        return _stretched(result) if result["dayofyear"].max() == 366 else result
    result = result.sel(monthday=slice(1, None))
    if convention != "cdo" and time.dt.calendar in _GREGORIAN:
        result = _with_leap_day(result, _MARCH_1 if convention == "hobday" else _FEBRUARY_28)
    return _smoothed(result) if convention == "hobday" else result


def exceeds(
    daily: DataArray, thresholds: DataArray, above: bool, with_gaps: bool, year_by_year: bool
) -> DataArray:
    """Whether each day lies above, or else below, the threshold that `percentile_doy` gave it.

    `with_gaps`, a day is missing if either is. xclim spreads 365 thresholds over 366 days for all
    years if one is a leap year, but its bootstrap does so `year_by_year`.
    """
    time = daily["time"]
    group: Any = "time.dayofyear"
    if "monthday" in thresholds.dims:
        group = _monthday(time)
    elif thresholds.sizes["dayofyear"] == 365 and time.dt.dayofyear.max() == 366:
        thresholds = _stretched(thresholds, and_plain=year_by_year)
        if year_by_year:
            group = time.dt.dayofyear + 366 * (time.dt.days_in_year == 365)
            group = group.rename("dayofyear")
    grouped = daily.groupby(group)
    excess: Any = grouped - thresholds if above else thresholds - grouped
    result: DataArray = np.maximum(np.sign(excess), 0) if with_gaps else excess > 0
    return result


def bootstrapped(
    base: DataArray, per: int, window: int | None, convention: Convention, above: bool
) -> DataArray:
    """For each day of the `base` period, the share of the bootstrap's percentiles it exceeds."""
    window, time = _window(window, convention), days_of(base)
    lengths = [len(days) for days in _whole_years(time, "the bootstrap")]
    if convention not in ("xclim", "climdex") or not 2 <= len(lengths) <= _MAX_BOOTSTRAP_YEARS:
        raise RequestRefused(
            f"the bootstrap needs 2 to {_MAX_BOOTSTRAP_YEARS} years, "
            'and the convention "xclim" or "climdex"'
        )
    # xclim spreads 365 percentiles over 366 days even if every year has as many.
    has_leap_days = time.dt.calendar in _GREGORIAN or (convention == "xclim" and lengths[0] == 366)
    year_days = 365 if has_leap_days else lengths[0]
    leap_years = sum(1 << year for year, days in enumerate(lengths) if days > year_days)
    options = {"percent": per, "above": above, "window": window, "wraps": convention == "climdex"}
    return base._along(
        "time", {"bootstrap": options | {"year_days": year_days, "leap_years": leap_years}}
    )


def _window(window: int | None, convention: str) -> int:
    if convention not in _DEFAULTS:
        raise RequestRefused(f"there is no convention {convention!r}; choose from {[*_DEFAULTS]}")
    if window is not None and (window < 1 or window % 2 == 0):
        raise RequestRefused(f"the window must be an odd number of days, not {window}")
    return window or _DEFAULTS[convention][0]


def base_days(time: xr.DataArray, base: slice | None) -> np.ndarray:
    """The positions of the days of the `base` period, which must make up a year."""
    every = time.copy(data=np.arange(time.size))
    positions = np.atleast_1d(every if base is None else every.sel(time=base))
    if positions.size < 360:
        raise RequestRefused(
            f"the base period has {positions.size} days, and needs a year\n"
            '  Give years that the input has, as in base=slice("1961", "1990").'
        )
    return positions


def _span(time: xr.DataArray, base: slice | None) -> tuple[int, int]:
    """The first position of the `base` period, and the one after its last."""
    positions = base_days(time, base)
    if (np.diff(positions) != 1).any():
        raise RequestRefused('the base period must have no gaps, as in slice("1961", "1990")')
    return int(positions[0]), int(positions[-1]) + 1


def _monthday(time: xr.DataArray) -> xr.DataArray:
    monthday: xr.DataArray = (100 * time.dt.month + time.dt.day).rename("monthday")
    return monthday


def _is_leap_day(time: xr.DataArray) -> np.ndarray:
    is_leap_day: np.ndarray = _monthday(time).values == _FEBRUARY_29
    is_leap_day &= time.dt.calendar in _GREGORIAN
    return is_leap_day


def _whole_years(time: xr.DataArray, needed_by: str) -> list[np.ndarray]:
    """The positions of the days of each year."""
    ordinals = time.dt.dayofyear.values
    if ordinals[0] != 1 or ordinals[-1] != time.dt.days_in_year[-1]:
        raise RequestRefused(f"{needed_by} needs a base period of whole calendar years")
    return np.split(np.arange(time.size), np.flatnonzero(ordinals == 1)[1:])


def _blend(values: Any, dim: str, labels: Any, lower: Any, upper: Any, weight: Any) -> DataArray:
    """Linear interpolation between the positions `lower` and `upper`, for each of `labels`."""
    low, high = (values.isel({dim: at}).assign_coords({dim: labels}) for at in (lower, upper))
    blended: DataArray = low + (high - low) * xr.DataArray(weight, {dim: labels})
    return blended.rename(values.name).assign_attrs(values.attrs)


def _stretched(thresholds: Any, and_plain: bool = False) -> DataArray:
    """As in xclim, the first 365 days, spread evenly over 366. `and_plain` appends the 365."""
    if thresholds["dayofyear"].values[:365].tolist() != list(range(1, 366)):
        raise RequestRefused("the base period lacks a day of the year\n  Make it longer.")
    places = np.r_[np.arange(366) * 364 / 365, np.arange(365 * and_plain)]
    lower, upper = np.floor(places).astype(int), np.ceil(places).astype(int)
    labels = np.arange(1, places.size + 1)
    return _blend(thresholds, "dayofyear", labels, lower, upper, places - lower)


def _with_leap_day(thresholds: DataArray, other: int) -> DataArray:
    """`thresholds`, in which 29 February is the mean of 28 February and the `other` day."""
    known = thresholds["monthday"].values
    labels = np.union1d(known, [_FEBRUARY_29])
    lower, upper = (
        np.searchsorted(known, np.where(labels == _FEBRUARY_29, day, labels))
        for day in (_FEBRUARY_28, other)
    )
    return _blend(thresholds, "monthday", labels, lower, upper, np.full(labels.size, 0.5))


def _smoothed(thresholds: DataArray) -> DataArray:
    """The running mean around the circle of the year."""
    reach = _HOBDAY_SMOOTHING_DAYS // 2
    padded = thresholds.isel(
        monthday=np.pad(np.arange(thresholds.sizes["monthday"]), reach, "wrap")
    )
    smooth = padded.rolling(monthday=_HOBDAY_SMOOTHING_DAYS, center=True).mean()
    return smooth.isel(monthday=slice(reach, -reach))
