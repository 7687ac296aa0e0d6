"""The days of an index's input, whatever its time is called and whichever days it lacks."""

from __future__ import annotations

import datetime
import functools
from collections.abc import Callable
from typing import Any, ParamSpec

import numpy as np
import xarray as xr

from gridshift.api.dataset import DataArray
from gridshift.api.time_axis import time_coordinate
from gridshift.errors import RequestRefused

_DAY = datetime.timedelta(days=1)
_P = ParamSpec("_P")


def along_days(index: Callable[_P, DataArray], has_spells: bool = False) -> Callable[_P, DataArray]:
    """Gives `index` its arrays with a dimension `time` that has every day.

    The time of the result has the name that the first array has for its own.
    """

    @functools.wraps(index)
    def on_any_time(*arguments: Any, **keywords: Any) -> DataArray:
        names = []
        # With `skipna`, a period that is absent as a whole would count 0 days of frost.
        longest_gap = (0 if has_spells else 1) if keywords.get("skipna") else np.inf

        def prepared(given: Any) -> Any:
            if not isinstance(given, DataArray):
                return given
            names.append(time_coordinate(given))
            return _with_every_day(_named_time(given, names[-1]), longest_gap)

        keywords = {key: prepared(given) for key, given in keywords.items()}
        result = index(*map(prepared, arguments), **keywords)
        is_renamed = "time" in result.dims and names[0] != "time"
        return result.rename(time=names[0]) if is_renamed else result

    return on_any_time


def along_spells(index: Callable[_P, DataArray]) -> Callable[_P, DataArray]:
    """Like `along_days`, but with `skipna` an absent day is refused: it would cut a spell."""
    return along_days(index, has_spells=True)


def _named_time(array: DataArray, name: str) -> DataArray:
    """`array` along its coordinate `name`, which is then called `time`."""
    if name not in array.dims:
        array = array.swap_dims({str(array[name].dims[0]): name})
    if name == "time":
        return array
    return array.drop_vars("time", errors="ignore").rename({name: "time"})


def _with_every_day(daily: DataArray, longest_gap: float) -> DataArray:
    """`daily` with NaN for the days that it lacks, as Daymet does the last of a leap year."""
    time = daily.indexes["time"]
    steps = np.diff(time.floor("D")).astype("m8[D]").astype(int)
    # Anything else is no series of days, and `days_of` refuses it.
    if (steps == 1).all() or steps.min() < 1 or np.median(steps) > 1:
        return daily
    if steps.max() - 1 > longest_gap:
        return daily
    lengths = [*steps.tolist(), 1]
    days = [day + later * _DAY for day, n in zip(time, lengths, strict=True) for later in range(n)]
    return daily.reindex(time=days)


def days_of(daily: DataArray) -> xr.DataArray:
    """The times of `daily`, which must be one day apart."""
    if not isinstance(daily, DataArray):
        raise RequestRefused("give a lazy DataArray that has dates")
    time = daily["time"].reset_coords(drop=True)
    if (time.dt.floor("D").diff("time") != np.timedelta64(_DAY)).any():
        raise RequestRefused(
            "the input must have one time step for each day\n"
            '  Make it so first, as in resample(time="D").max().'
        )
    return time
