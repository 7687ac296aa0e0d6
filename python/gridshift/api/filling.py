"""Filling the gaps in each series."""

from __future__ import annotations

from collections.abc import Mapping
from numbers import Real
from typing import Any, Self, cast

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.grouping import Groupable
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused


class Filling(Groupable):
    """The methods that Datasets and DataArrays share."""

    def ffill(self, dim: str, limit: int | None = None) -> Self:
        """Gives up to `limit` missing values in a row the last valid one before them."""
        return self._repeated_in_gaps(dim, "ffill", limit)

    def bfill(self, dim: str, limit: int | None = None) -> Self:
        """Gives up to `limit` missing values in a row the first valid one after them."""
        return self._repeated_in_gaps(dim, "bfill", limit)

    def interpolate_na(
        self,
        dim: str,
        method: str = "linear",
        limit: int | None = None,
        use_coordinate: bool | str = True,
        max_gap: Any = None,
        **options: Any,
    ) -> Self:
        """Fills each gap along `dim` from the valid values on both sides.

        Only the first `limit` values of a gap are filled, and none if the labels on its sides lie
        more than `max_gap` apart. With a `max_gap` and even steps, no series is held whole.
        Other methods than "linear" and "nearest", and any `options`, run as xarray's own.
        """
        if method not in ("linear", "nearest") or options or dim not in self.dims:
            given = dim, method, limit, use_coordinate, max_gap
            return cast(Self, InXarray(self).interpolate_na(*given, **options))
        self = self._pinned([dim])
        labels = np.arange(self.sizes[dim])
        if use_coordinate:
            coordinate = self._coordinate(dim if use_coordinate is True else use_coordinate)
            if coordinate.dims != (dim,):
                raise RequestRefused(f"{use_coordinate} does not lie along {dim}")
            labels = coordinate.values
        steps, max_gap = _distances(labels, max_gap)
        if not (steps > 0).all():
            raise RequestRefused(
                f"the labels of {dim} do not rise\n  Sort them, or pass use_coordinate=False."
            )
        starts = np.flatnonzero(np.diff(steps, prepend=0))
        counts = np.diff(starts, append=steps.size)
        runs = list(zip(steps[starts].tolist(), counts.tolist(), strict=True))
        if method == "nearest" and labels.dtype.kind == "f" and runs[1:]:
            runs.insert(0, (float(labels[0]), 0))  # The rounding of a midpoint decides a tie.
        how = {
            "method": method,
            "steps": runs,
            "limit": None if limit is None else positive_integer("the limit", limit),
            "max_gap": max_gap,
        }
        filled = self._along(dim, {"interpolate_na": how})
        # As in xarray, the axes of a DataArray's coordinates get its own order.
        is_array = self._in_xarray is xr.DataArray
        return filled._each(lambda variable: variable.transposed(variable.dims, is_array))

    def _repeated_in_gaps(self, dim: str, name: str, limit: int | None) -> Self:
        if limit is None:
            return self._along(dim, name)
        return self._along(dim, {f"{name}_up_to": positive_integer("the limit", limit)})

    def _along(self, dim: str, function: str | Mapping[str, Any]) -> Self:
        """Applies one of the engine's functions of a series."""
        if not isinstance(dim, str):
            raise RequestRefused(f'this takes the name of one dimension, as "time", not {dim!r}')
        return self._along_each(dim, lambda variable: variable.along(dim, function))


def positive_integer(what: str, count: Any) -> int:
    if not isinstance(count, int | np.integer) or count < 1:
        raise RequestRefused(f"{what} must be a positive integer, not {count!r}")
    return int(count)


def _distances(labels: np.ndarray, max_gap: Any) -> tuple[np.ndarray, float | None]:
    """The steps between `labels`, and `max_gap`, as numbers. Those of dates are seconds."""
    if labels.dtype.kind in "iuf" and isinstance(max_gap, Real | None):
        return np.diff(labels.astype(float)), None if max_gap is None else float(max_gap)
    if (labels.dtype.kind in "Mm" or hasattr(labels[0], "calendar")) and (
        isinstance(max_gap, np.timedelta64) or not isinstance(max_gap, Real)
    ):
        second = pd.Timedelta(seconds=1)
        steps = np.asarray(pd.to_timedelta(np.diff(labels)) / second, float)
        return steps, None if max_gap is None else pd.Timedelta(max_gap) / second
    raise RequestRefused(
        "interpolate_na needs numbers as labels and as max_gap, or dates and a duration"
    )
