"""Moving windows along one dimension."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, Generic, NoReturn, TypeVar

import xarray as xr

from gridshift.api.grouping import Windows
from gridshift.api.reductions import missing_attribute
from gridshift.errors import RequestRefused

LazyT = TypeVar("LazyT")


@dataclass(frozen=True)
class Rolling(Generic[LazyT]):
    """A window around each element of an array, which a reduction turns into one value each."""

    _array: Any = field(repr=False)
    _dim: str
    _window: int
    _center: bool
    _min_periods: int

    def sum(self) -> LazyT:
        """The exact sum of each window's valid values, rounded once."""
        return self._reduce("sum")

    def mean(self) -> LazyT:
        """The mean of each window's valid values."""
        return self._reduce("mean")

    def min(self) -> LazyT:
        """The least valid value in each window."""
        return self._reduce("min")

    def max(self) -> LazyT:
        """The greatest valid value in each window."""
        return self._reduce("max")

    def construct(self, window_dim: str) -> Windows:
        """The windows along a new dimension, which only `groupby` and a reduction can follow."""
        if not isinstance(window_dim, str) or window_dim in self._array.dims:
            raise RequestRefused("construct takes the name of a new dimension")
        fields = {"window": self._window, "center": None if self._center else False}
        return Windows(self._array, self._dim, window_dim, fields)

    def __getattr__(self, name: str) -> NoReturn:
        in_xarray = type(xr.DataArray([0], dims="time").rolling(time=1))
        raise missing_attribute(self, name, in_xarray)

    def _reduce(self, reduction: str) -> LazyT:
        window = {"window": self._window, "center": self._center, "min_periods": self._min_periods}
        rolled: LazyT = self._array._along(
            self._dim, {"rolling": {"reduction": reduction, **window}}
        )
        return rolled
