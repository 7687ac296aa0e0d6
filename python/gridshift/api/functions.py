"""xarray's functions of several arrays, and its ways to put several results into one job."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.alignment import align, for_arithmetic
from gridshift.api.computation import Computation
from gridshift.api.dataset import DataArray, Dataset, Lazy, as_lazy
from gridshift.api.expressions import call
from gridshift.api.in_memory import or_xarrays
from gridshift.api.merge import as_dataset
from gridshift.api.operating import of_elements
from gridshift.api.reductions import Dims
from gridshift.api.request import Merge
from gridshift.api.rolling import as_array
from gridshift.api.statistics import reduce_pair
from gridshift.api.units import QUANTITY, without
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused, UnsupportedArgument
from gridshift.udf.blocks import plain_attributes

_MAX_DEGREE = 24
"""An expression reads at most 32 arrays."""


@or_xarrays
def where(cond: Any, x: Any, y: Any) -> Any:
    """`x` where `cond` is true, and elsewhere `y`."""
    return of_elements("where", [cond, x, y], None, "first")


def broadcast(*args: Any, exclude: Any = None) -> tuple[Any, ...]:
    """The lazy and xarray objects, each repeated along the dimensions of all."""
    if exclude:
        raise UnsupportedArgument("Gridshift's broadcast takes no exclude\n  Use broadcast_like.")
    aligned = align(*args, join="outer")
    dims = dict.fromkeys(dim for array in aligned for dim in array.dims)

    def repeated(array: Any) -> Any:
        for other in aligned:  # An array of xarray stays small, since its repeats are views.
            is_eager = not isinstance(array, Lazy) and isinstance(other, Lazy)
            array = array.broadcast_like(other._template() if is_eager else other)
        return array.transpose(*dims)

    return tuple(map(repeated, aligned))


def full_like(other: Any, fill_value: Any, dtype: Any = None) -> Any:
    """An array like the lazy `other` that holds only `fill_value`. It has no units."""
    if not isinstance(other, Lazy):
        return xr.full_like(other, fill_value, dtype)
    templates = other._templates_by_name()
    corner = other._template().isel(dict.fromkeys(other.dims, 0))
    values = other._expected("fill", lambda _: xr.full_like(corner, fill_value, dtype))

    def filled(name: str, variable: Variable) -> Variable:
        value = (values[name] if isinstance(other, Dataset) else values).values[()]
        everywhere = call("logical_or", [call("isnan", [variable]), True])
        attributes = plain_attributes(without(QUANTITY, templates[name].attrs))
        return call("where", [everywhere, value, value]).with_quantity(None, attributes)

    return other._changed(filled)


def zeros_like(other: Any, dtype: Any = None) -> Any:
    """`full_like` with 0."""
    return full_like(other, 0, dtype)


def ones_like(other: Any, dtype: Any = None) -> Any:
    """`full_like` with 1."""
    return full_like(other, 1, dtype)


@or_xarrays
def cov(
    da_a: DataArray, da_b: DataArray, dim: Dims = None, ddof: int = 1, weights: Any = None
) -> DataArray:
    """The covariance along `dim`, of the elements that are valid in both arrays.

    With `weights`, the arrays are read twice.
    """
    if weights is None:
        return _reduce_pair({"name": "cov", "parameters": {"ddof": ddof}}, da_a, da_b, dim)
    a, b = _valid_in_both("cov", da_a, da_b)
    count = (a.notnull() & b.notnull()).sum(dim)
    result: DataArray = _weighted_cov(a, b, weights, dim) * (count / (count - ddof))
    return result


@or_xarrays
def corr(da_a: DataArray, da_b: DataArray, dim: Dims = None, weights: Any = None) -> DataArray:
    """Pearson's correlation along `dim`, of the elements that are valid in both arrays."""
    if weights is None:
        return _reduce_pair({"name": "corr"}, da_a, da_b, dim)
    a, b = _valid_in_both("corr", da_a, da_b)
    spread = a.weighted(weights).std(dim) * b.weighted(weights).std(dim)
    result: DataArray = _weighted_cov(a, b, weights, dim) / spread
    return result


def _weighted_cov(a: DataArray, b: DataArray, weights: Any, dim: Dims) -> Any:
    """As without weights, an infinity gives NaN."""
    means = (array.weighted(weights).mean(dim) for array in (a, b))
    a, b = (
        array - mean.where(np.isfinite(mean)) for array, mean in zip((a, b), means, strict=True)
    )
    return (a * b).weighted(weights).mean(dim)


def _valid_in_both(name: str, a: DataArray, b: DataArray) -> tuple[DataArray, DataArray]:
    a, b = _lazy_pair(name, a, b)
    is_valid = a.notnull() & b.notnull()
    return a.where(is_valid), b.where(is_valid)


def _lazy_pair(name: str, a: Any, b: Any) -> tuple[DataArray, DataArray]:
    a, b = for_arithmetic([as_array(a), as_array(b)], join="inner")
    a, b = (as_lazy(array, beside=[a, b]) for array in (a, b))
    if not (isinstance(a, DataArray) and isinstance(b, DataArray)):
        raise RequestRefused(f"{name} takes two DataArrays")
    return a, b


def _reduce_pair(function: Mapping[str, Any], a: DataArray, b: DataArray, dim: Dims) -> DataArray:
    a, b = _lazy_pair(function["name"], a, b)
    product: DataArray = a * b
    how = Aggregate([function], product._reduced_dims(dim))
    return product._each(lambda _: reduce_pair(a._operand(""), b._operand(""), how))


@or_xarrays
def polyval(coord: xr.DataArray, coeffs: Any, degree_dim: str = "degree") -> Any:
    """The polynomial that `polyfit` gave, at each label of `coord`. Subtract it to detrend."""
    is_lazy = isinstance(coeffs, Lazy)
    degrees = np.asarray(coeffs.indexes.get(degree_dim, ()) if is_lazy else ())
    if degrees.dtype.kind not in "iu" or not degrees.size or not 0 <= degrees.max() <= _MAX_DEGREE:
        raise RequestRefused(
            f"polyval takes lazy coefficients along {degree_dim}, of the degrees 0 to {_MAX_DEGREE}"
        )
    numbers = as_lazy(xr.polyval(coord, xr.DataArray([1.0, 0.0], {"degree": [1, 0]})))
    highest, *others = (
        coeffs.sel({degree_dim: degree}, drop=True) if degree in degrees else 0
        for degree in range(degrees.max(), -1, -1)
    )
    # Horner's method, as in xarray.
    total = numbers * highest + others[0] if others else numbers * 0 + highest
    for coefficient in others[1:]:
        total = total * numbers + coefficient
    return total


class DataTree(Computation):
    """Results in named groups, which may differ in their labels. It gives an `xarray.DataTree`."""

    @classmethod
    def from_dict(cls, groups: Mapping[str, DataArray | Dataset]) -> DataTree:
        """One job for all `groups`, as in `{"yearly": mean, "monthly": maximum}`."""
        if any(not group.strip("/") or "/" in group.strip("/") for group in groups):
            raise RequestRefused("each group must lie directly under the root")
        return cls(
            {
                f"{group.strip('/')}/{name}": variable
                for group, lazy in groups.items()
                for name, variable in as_dataset(lazy)._variables.items()
            }
        )._made_of(*groups.values())

    @staticmethod
    def _combine(parts: Mapping[str, xr.Dataset], merge: Merge) -> Any:
        groups: dict[str, dict[str, xr.Dataset]] = {}
        for path, part in parts.items():
            groups.setdefault(path.partition("/")[0], {})[path] = part
        return xr.DataTree.from_dict({name: merge(own) for name, own in groups.items()})
