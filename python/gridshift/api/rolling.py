"""Functions of series: running sums, differences and moving windows."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Generic, Literal, Self, TypeVar, cast

import numpy as np
import xarray as xr

from gridshift.api import statistics
from gridshift.api.computation import Computation, template_of
from gridshift.api.elementwise import Elementwise
from gridshift.api.expressions import call
from gridshift.api.filling import Filling, positive_integer
from gridshift.api.grouping import Windows
from gridshift.api.indexers import as_names
from gridshift.api.missing_files import check_has_no_gap
from gridshift.api.reductions import Dims, is_false, missing_attribute
from gridshift.api.variable import Aggregate, Variable
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused
from gridshift.udf.methods import METHODS

LazyT = TypeVar("LazyT")
_OF_QUANTITY = ("units", "standard_name", "units_metadata")


class AlongSeries(Filling):
    """The methods that take the elements along a dimension in order."""

    def cumsum(self, dim: Dims = None, *, skipna: bool | None = None, **options: Any) -> Self:
        """The sum up to each element along `dim`. With `skipna`, a missing value counts as 0."""
        if isinstance(dim, str) and not is_false(skipna) and not options:
            return self._along(dim, "cumsum")
        return cast(Self, InXarray(self).cumsum(dim, skipna=skipna, **options))

    def cumulative(self, dim: str | Iterable[str], min_periods: int = 1) -> Rolling[Self]:
        """Windows from the first element up to each, as in `cumulative("time").max()`."""
        if unknown := {*as_names(dim)} - {*self.dims}:
            raise RequestRefused(f"there is no dimension {min(unknown)!r}; choose from {self.dims}")
        return self.rolling({name: self.sizes[name] for name in as_names(dim)}, min_periods)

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
        center: bool | Mapping[str, bool] = False,
        **by_name: int,
    ) -> Rolling[Self]:
        """Windows of some elements along some dimensions, as in `rolling(time=5).sum()`.

        Each element ends its window, or with `center` is in its middle. A window with fewer than
        `min_periods` valid values, by default its size, gives NaN.
        """
        given = {**(dim or {}), **by_name}
        centers = center if isinstance(center, Mapping) else dict.fromkeys(given, center)
        if not given or not all(isinstance(own, bool | np.bool_) for own in centers.values()):
            raise RequestRefused(
                "rolling takes dimensions, as in rolling(time=5, center=True, min_periods=1)"
            )
        windows = {
            name: _Window(positive_integer("rolling: the window", length), bool(centers.get(name)))
            for name, length in given.items()
        }
        if min_periods is not None:
            min_periods = positive_integer("rolling: min_periods", min_periods)
        return Rolling(self, windows, min_periods)


@dataclass(frozen=True)
class _Window:
    """A window along one dimension."""

    length: int
    center: bool

    def reach(self) -> dict[str, int]:
        after = (self.length - 1) // 2 if self.center else 0
        return {"before": self.length - 1 - after, "after": after}


@dataclass(frozen=True)
class Rolling(Generic[LazyT]):
    """A window around each element of an array, which a reduction turns into one value each."""

    _array: Any = field(repr=False)
    _windows: Mapping[str, _Window]
    _min_periods: int | None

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

    def count(self) -> LazyT:
        """The number of valid values in each window."""
        return self._reduce("count")

    def var(self, *, ddof: int = 0) -> LazyT:
        """The variance of each window's valid values, from exact sums."""
        return self._reduce("var", ddof=ddof)

    def std(self, *, ddof: int = 0) -> LazyT:
        """The standard deviation of each window's valid values."""
        return self._reduce("std", ddof=ddof)

    def median(self) -> LazyT:
        """The median of each window's valid values."""
        return self._reduce("median")

    def quantile(self, q: float, method: str = "linear") -> LazyT:
        """One quantile of each window's valid values, as pandas has it. `method` is NumPy's."""
        if np.ndim(q):
            raise RequestRefused("a rolling quantile takes one level")
        return self._reduce("quantile", quantile=[float(q), method])

    def reduce(self, func: Callable[..., Any], keep_attrs: Any = None, **kwargs: Any) -> LazyT:
        """`func(windows, axis=..., **kwargs)` at the nodes. NaN stands for what a window lacks."""
        if self._array._in_xarray is xr.Dataset:
            raise RequestRefused("a function reduces the windows of one DataArray\n  Use map.")
        names = {dim: f"window along {dim}" for dim in self._windows}
        reduced = as_array(self.construct(names)).reduce(
            func, [*names.values()], keep_attrs=keep_attrs, **kwargs
        )
        return cast(LazyT, reduced.where(cast(Any, self.count()).notnull()))

    def construct(
        self, window_dim: Any = None, *, stride: Any = 1, fill_value: Any = None, **by_name: str
    ) -> Any:
        """The windows along new dimensions. They are not copied for `dot` or a reduction."""
        names = by_name or window_dim
        names = names if isinstance(names, Mapping) else dict.fromkeys(self._windows, names)
        if names.keys() != self._windows.keys():
            raise RequestRefused(f"construct needs a new name for each of {[*self._windows]}")
        if len(names) == 1 and stride == 1 and fill_value is None:
            return self._constructed(*names.values())
        array = self._array
        for dim, window in self._windows.items():
            step = stride.get(dim, 1) if isinstance(stride, Mapping) else stride
            windows = Rolling[Any](array, {dim: window}, None)._constructed(names[dim])
            array = windows._as_array(fill_value).isel({dim: slice(None, None, step)})
        return array

    def _constructed(self, window_dim: Any) -> Constructed:
        if not isinstance(window_dim, str) or window_dim in self._array.dims:
            raise RequestRefused("construct takes the name of a new dimension")
        if self._array._in_xarray is xr.Dataset and window_dim in self._array._written:
            raise RequestRefused(
                f"{window_dim} names both a variable and the windows\n  Rename one of them."
            )
        ((dim, window),) = self._windows.items()
        fields = {"window": window.length, "center": None if window.center else False}
        return Constructed(self._array, dim, window_dim, fields, self)

    def __getattr__(self, name: str) -> Any:
        if f"rolling.{name}" in METHODS:
            lengths = {dim: window.length for dim, window in self._windows.items()}
            center = {dim: window.center for dim, window in self._windows.items()}
            return getattr(InXarray(self._array).rolling(lengths, self._min_periods, center), name)
        in_xarray = type(xr.DataArray([0], dims="time").rolling(time=1))
        raise missing_attribute(self, name, in_xarray)

    def _reduce(self, reduction: str, **parameters: Any) -> LazyT:
        # The engine names the dimension that may be meant by an unknown one.
        unknown = self._windows.keys() - self._array.dims

        def rolled(variable: Variable) -> Variable:
            dims = [dim for dim in self._windows if dim in variable.dims or dim in unknown]
            if not dims:
                return variable
            # The time grows with the window's length along all dimensions but the first.
            along, *others = sorted(dims, key=lambda dim: -self._windows[dim].length)
            window, size = self._windows[along], math.prod(self._windows[d].length for d in dims)
            how = {"reduction": reduction, "window": window.length, "center": window.center}
            how |= {"min_periods": self._min_periods or size, **parameters}
            across = {dim: self._windows[dim].reach() for dim in others}
            result = variable.along(along, {"rolling": how}, across=across or None)
            if reduction not in ("var", "std", "count") or unknown:
                return result
            like = template_of(variable.aggregate(Aggregate([{"name": reduction}], (along,)))).attrs
            changed = {key: like[key] for key in _OF_QUANTITY if key in like}
            if "units_metadata" in template_of(variable).attrs.keys() - like.keys():
                return result.with_quantity(None, changed)
            return result.relabel({"attributes": changed}) if changed else result

        result: LazyT = self._array._each(rolled)
        return result


@dataclass(frozen=True, eq=False)
class Constructed(Windows, Elementwise):
    """Windows along a dimension of their own. To reduce only that is to roll."""

    _rolling: Rolling[Any]

    def quantile(
        self, q: float, dim: str, *, method: str = "linear", skipna: bool | None = None
    ) -> Any:
        """One quantile of each window."""
        rolled = self._along(dim, skipna).quantile(q, method)
        scalars = [name for name, labels in rolled.coords.items() if not labels.ndim]
        return rolled.drop_vars(scalars).assign_coords(quantile=float(q))

    def dot(self, other: Any, dim: Dims = None) -> Any:
        """A filter: the sum of each window's values times the weights `other`.

        As in xarray, a window that has a missing value or reaches beyond the series gives NaN.
        """
        (window,), along = self._rolling._windows.values(), self._window_dim
        if isinstance(other, Computation):
            other = other.compute()
        is_along = dim is None or (dim is not ... and [*as_names(dim)] == [along])
        if not (isinstance(other, xr.DataArray) and other.dims == (along,) and is_along):
            raise RequestRefused(
                f"the dot of windows takes a DataArray that has only {along!r}, and sums only that"
            )
        if self._array._in_xarray is not xr.DataArray:
            raise RequestRefused("dot takes DataArrays, and no Dataset")
        if other.size != window.length or other.dtype.kind not in "biuf":
            raise RequestRefused(f"the windows need {window.length} numbers as their weights")
        if not np.isfinite(other.values).all():
            raise RequestRefused("some weights are missing or infinite\n  Use weights.fillna(0).")
        # The type, the name and the coordinates are those of a product with one weight.
        products = self._array.where(True) * other.isel({along: 0}, drop=True)
        how = {"weights": other.values.astype("f8").tolist(), "after": window.reach()["after"]}

        def filtered(product: Variable) -> Variable:
            sums = self._array._operand("").along(self._dim, {"filter": how})
            sums = sums if products.dtype == "float64" else call("float32", [sums])
            sums = sums.with_quantity(None)
            has_scalars = other.coords.keys() - {along}
            return sums.relabel("drop_auxiliary").relabel("share", product) if has_scalars else sums

        return products._each(filtered)

    __matmul__ = dot

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if name not in ("mean", "min", "max", "median", "std", "var"):
            return getattr(self._as_array(), name)

        def reduce(dim: Dims = None, skipna: bool | None = None, **rest: Any) -> Any:
            if dim == self._window_dim and self._array._all_have([self._dim]):
                return getattr(self._along(self._window_dim, skipna), name)(**rest)
            return getattr(self._as_array(), name)(dim, skipna=skipna, **rest)

        return reduce

    def _as_array(self, fill_value: Any = None) -> Any:
        """The windows as an ordinary array, which repeats each element for each of its windows."""
        array, dim, (window,) = self._array, self._dim, self._rolling._windows.values()
        check_has_no_gap(array, dim)
        here = xr.DataArray(array._positions(dim), dims=dim)
        steps = np.arange(window.length) - window.reach()["before"]
        wanted = here + xr.DataArray(steps, dims=self._window_dim)
        nearest = wanted.clip(0, here.size - 1)
        along = [key for key, own in array.coords.items() if dim in own.dims]
        taken = array.drop_vars(along).isel({dim: nearest})
        taken = taken._filled(wanted == nearest, fill_value, array._templates_by_name())

        def labelled(name: str, variable: Variable) -> Variable:
            if dim not in variable.dims:
                return variable
            variable = variable.transposed(sorted(variable.dims, key=self._window_dim.__eq__))
            own = [key for key in along if {*array.coords[key].dims} <= {*variable.dims}]
            return variable.with_coordinates(own, of=array._operand(name))

        return taken._changed(labelled)

    def _apply(self, function: str, operands: Sequence[Any], *args: Any, **kwargs: Any) -> Any:
        return self._as_array()._apply(function, operands, *args, **kwargs)

    def _along(self, dim: str, skipna: bool | None) -> Rolling[Any]:
        if dim != self._window_dim or not self._array._all_have([self._dim]):
            raise RequestRefused(
                f"without groupby, only {self._window_dim!r} can be reduced, in every variable"
            )
        return replace(self._rolling, _min_periods=None if is_false(skipna) else 1)


def as_array(operand: Any) -> Any:
    """`operand`, or an ordinary lazy array if it is the windows of `construct`."""
    return operand._as_array() if isinstance(operand, Constructed) else operand
