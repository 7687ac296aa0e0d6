"""Functions of whole series: fills, running sums, and moving windows."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, Literal, NoReturn, Self, TypeVar

import numpy as np
import xarray as xr

from gridshift.api import statistics
from gridshift.api.grouping import Groupable, Windows
from gridshift.api.reductions import missing_attribute
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused

LazyT = TypeVar("LazyT")


class AlongSeries(Groupable):
    """The methods that need each series along a dimension whole."""

    def ffill(self, dim: str) -> Self:
        """Replaces each missing value by the last valid one before it along `dim`."""
        return self._along(dim, "ffill")

    def bfill(self, dim: str) -> Self:
        """Replaces each missing value by the first valid one after it along `dim`."""
        return self._along(dim, "bfill")

    def cumsum(self, dim: str) -> Self:
        """The sum up to each element along `dim`. A missing value counts as 0."""
        return self._along(dim, "cumsum")

    def diff(self, dim: str, n: int = 1, *, label: Literal["upper", "lower"] = "upper") -> Self:
        """The difference of neighbours along `dim`, taken `n` times."""
        if n < 0 or label not in ("upper", "lower") or dim not in self.dims:
            raise RequestRefused(
                f'diff takes one of {self.dims}, an n of 0 or more, and "upper" or "lower"'
            )

        def of(name: str, own: Variable) -> Variable:
            if dim not in own.dims:
                return own
            differences = own
            for _step in range(n):
                differences = statistics.difference(differences, dim, label)
            scale = str(self._describe().parts[name][name].attrs.get("units_metadata"))
            changed = {"units_metadata": "temperature: difference"}
            is_temperature = n > 0 and scale.startswith("temperature:")
            return differences.with_quantity(own, changed if is_temperature else None)

        return self._changed(of)

    def rolling(
        self,
        dim: Mapping[str, int] | None = None,
        min_periods: int | None = None,
        center: bool = False,
        **by_name: int,
    ) -> Rolling[Self]:
        """Windows of some elements along one dimension, as in `rolling(time=5).sum()`.

        Each element ends its window, or with `center` is in its middle. A window with fewer than
        `min_periods` valid values, by default its length, gives NaN.
        """
        windows = {**(dim or {}), **by_name}
        if len(windows) != 1 or not isinstance(center, bool | np.bool_):
            raise RequestRefused(
                "rolling takes one dimension, as in rolling(time=5, center=True, min_periods=1)"
            )
        [(name, window)] = windows.items()
        min_periods = window if min_periods is None else min_periods
        for what, count in {"the window": window, "min_periods": min_periods}.items():
            if not isinstance(count, int | np.integer) or count < 1:
                raise RequestRefused(f"rolling: {what} must be a positive integer, not {count!r}")
        return Rolling(self, name, int(window), bool(center), int(min_periods))

    def _along(self, dim: str, function: str | Mapping[str, Any]) -> Self:
        """Applies one of the engine's functions of a whole series."""
        if not isinstance(dim, str):
            raise RequestRefused(f'this takes the name of one dimension, as "time", not {dim!r}')
        return self._along_each(dim, lambda variable: variable.along(dim, function))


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
