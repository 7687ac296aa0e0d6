"""From days to the periods of an index, which are missing unless all their days are there."""

from __future__ import annotations

import datetime
import re
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.dataset import DataArray
from gridshift.api.grouping import Resample
from gridshift.climate.daily import days_of
from gridshift.errors import RequestRefused

_RUN_LENGTHS = ("longest_run", "count_in_runs")
"""These give integers, which a partial period turns into floats. An update must keep the type."""


class Periods:
    """The years, seasons or months of a `daily` array. With `skipna`, missing days are left out."""

    def __init__(self, daily: DataArray, freq: str, skipna: bool) -> None:
        if not re.fullmatch(r"M[SE]|[YQ][SE](-[A-Z]{3})?", freq):
            raise RequestRefused(
                f'freq must be like "YS", "YS-JUL", "QS-DEC" or "MS", not {freq!r}'
            )
        self.daily, self.freq, self.skipna, self.time = daily, freq, skipna, days_of(daily)
        self.days = self._count(self.time)
        """The number of time steps in each period."""
        index, day = _in_microseconds(self.time).to_index(), datetime.timedelta(days=1)
        longer = np.array([index[0] - day, *index, index[-1] + day])
        counts = self._count_in_any_year(xr.DataArray(longer, {"time": longer}))
        labels = _in_microseconds(self.days["time"]).variable
        self._is_whole = self.days.copy(data=counts.sel(time=labels).values) == self.days

    def checked(self, values: DataArray) -> DataArray:
        """Daily `values`, which the engine refuses on times that the plan does not suit.

        Only Python finds the periods that are not whole (journals 985 and 992).
        """
        if self.skipna:
            digest = "days"
        elif self._is_whole.all():
            digest = " ".join(["days", *map(str, _first_months(self.freq))])
        else:
            (digests,) = self.daily._describe().label_digests.values()
            digest = digests["time"]
        return values._select("time", {"digest": digest})

    def group(self, values: DataArray) -> Resample:
        """Daily `values` by period."""
        return self.checked(values).resample(time=self.freq)

    def reduce(
        self, values: DataArray, reduction: str, *, has_gaps: bool = False, **parameters: Any
    ) -> DataArray:
        """A `reduction` of daily `values`. With `has_gaps` they are missing wherever `daily` is."""
        values = values if has_gaps else self.with_gaps(values)
        result = getattr(self.group(values), reduction)(skipna=self.skipna, **parameters)
        if reduction in _RUN_LENGTHS and not self.skipna:
            result = result.astype(float)
        return self._without_partial(result)

    def with_gaps(self, values: DataArray) -> DataArray:
        """`values`, which are missing wherever `daily` is, unless missing days are left out."""
        return values if self.skipna or values is self.daily else values.where(self.daily.notnull())

    def sum_of_both(self, first: DataArray, second: DataArray) -> DataArray:
        """The sum of two arrays that together have each day once. No array of all days is made."""
        (ones, in_first), (others, in_second) = self._sums(first), self._sums(second)
        if (in_first & in_second).any():
            return self._without_partial(ones.where(in_first, 0) + others.where(in_second, 0))
        return self._without_partial(ones.where(in_first, others))

    def _sums(self, part: DataArray) -> tuple[DataArray, xr.DataArray]:
        """The sum of `part` in each period, and whether it has days there, or else any sum."""
        sums, labels = part.resample(time=self.freq).sum(skipna=self.skipna), self.days["time"]
        if (places := sums.indexes["time"].get_indexer(labels.to_index())).min() < 0:
            sums = sums.isel(time=places.clip(0)).assign_coords(time=labels)
        days = self._count(part["time"].reset_coords(drop=True)).reindex(time=labels)
        return sums, (days > 0).drop_attrs()

    def mask(self, result: DataArray) -> DataArray:
        """`result`, without the periods that have a missing day. It takes a read of its own."""
        if self.skipna:
            return result
        valid = self.group(self.daily).count()
        return self._without_partial(result.where(valid == self.days))

    def _without_partial(self, result: DataArray) -> DataArray:
        return result if self.skipna or self._is_whole.all() else result.where(self._is_whole)

    def _count(self, time: xr.DataArray) -> xr.DataArray:
        counts = self._count_in_any_year(time)
        if time.dtype != "M8[ns]":
            return counts
        try:
            labels = counts.indexes["time"].as_unit("ns")
        except ValueError as error:
            raise RequestRefused(
                "the label of a period lies beyond the dates that nanoseconds can count\n"
                '  Use assign_coords(time=array.time.astype("datetime64[us]")) first.'
            ) from error
        return counts.assign_coords(time=counts["time"].copy(data=labels).variable)

    def _count_in_any_year(self, time: xr.DataArray) -> xr.DataArray:
        ones = xr.ones_like(_in_microseconds(time), int)
        return ones.resample(time=self.freq).sum().rename("days")


def _in_microseconds(time: xr.DataArray) -> xr.DataArray:
    """`time`, but not in nanoseconds, in which pandas cannot find the end of 2262."""
    if time.dtype != "M8[ns]":
        return time
    coarser = time.variable.to_base_variable().astype("M8[us]")
    return xr.DataArray(coarser, {"time": coarser})


def _first_months(freq: str) -> list[int]:
    """The months with which periods of `freq` begin."""
    labels = xr.date_range("2001", periods=12, freq=freq, use_cftime=True)
    return sorted({label.month % 12 + 1 if freq[1] == "E" else label.month for label in labels})
