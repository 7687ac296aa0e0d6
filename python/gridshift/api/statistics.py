"""Statistics that are made of maps and reductions: weighted means, differences and linear fits."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any, Generic, TypeVar

import numpy as np
import xarray as xr

from gridshift.api.expressions import call
from gridshift.api.operands import literal
from gridshift.api.reductions import Dims, is_false, missing_attribute
from gridshift.api.variable import DUMMY_DIM, Aggregate, Variable, in_one_source
from gridshift.boundary import with_entries
from gridshift.errors import RequestRefused

LazyT = TypeVar("LazyT")


def reduce_pair(a: Variable, b: Variable, how: Aggregate) -> Variable:
    """A reduction of two variables. It skips an element that is missing in either."""
    a, b = in_one_source([a, b])
    dims = how.dims_left_of(tuple(dict.fromkeys([*a.dims, *b.dims])), in_dataset=False)
    return Variable(a.source, how.node(a.node, b.node), a.name, dims)


def weighted(statistic: Statistic, x: Variable, weights: Variable, how: Aggregate) -> Variable:
    """A `statistic` of `x`, with the coordinates on which `x` and the `weights` agree."""
    if not how.over:
        x, how = x.expanded(DUMMY_DIM), replace(how, over=(DUMMY_DIM,))
    # A statistic has several steps, and a later one would bring back what an earlier one dropped.
    result = statistic(x, weights, how).relabel("drop_auxiliary")
    return result.relabel("share", call("multiply", [x, weights]))


def _reduce(variable: Variable, name: str, how: Aggregate) -> Variable:
    return variable.aggregate(replace(how, functions=[{"name": name}]))


def weighted_sum(x: Variable, weights: Variable, how: Aggregate) -> Variable:
    """The sum of `x * weights` over the dimensions of `how`."""
    if not weights.node.is_finite:  # An infinity times 0 is NaN, which must not be skipped.
        filled = x if how.min_count else call("where", [call("isnan", [x]), False, x])
        return _reduce(_weighted_rows(filled, weights, how), "sum", replace(how, min_count="all"))
    if first := _unweighted(x, weights, how):
        rows = _weighted_rows(_reduce(x, "sum", first), weights, how)
        return _reduce(rows, "sum", _after(how, first))
    return _reduce(call("multiply", [x, call("float64", [weights])]), "sum", how)


def weighted_mean(x: Variable, weights: Variable, how: Aggregate) -> Variable:
    """The weighted sum, divided by the sum of the weights of the valid values."""
    if first := _unweighted(x, weights, how):
        total, weights = (
            _weighted_rows(_reduce(x, name, first), weights, how) for name in ("sum", "count")
        )
        how = _after(how, first)
    else:
        is_finite, weights = weights.node.is_finite, call("float64", [weights])
        total = call("multiply", [x, weights])
        if not is_finite:  # An infinite weight makes the mean NaN, even where the product is NaN.
            total = call("where", [call("isinf", [weights]), weights, total], [2, 0, 1])
    return reduce_pair(total, weights, replace(how, functions=[{"name": "ratio_of_sums"}]))


def _weighted_rows(rows: Variable, weights: Variable, how: Aggregate) -> Variable:
    """`rows * weights`. If `how` skips missing values, a row without weight is always 0."""
    product = call("multiply", [rows, call("float64", [weights])])
    has_weight = call("greater", [call("absolute", [weights]), 0])
    return product if how.min_count else call("where", [has_weight, product, 0], [1, 0, 2])


def weighted_variance(x: Variable, weights: Variable, how: Aggregate) -> Variable:
    """The weighted mean of the squared differences from the weighted mean. It reads `x` twice."""
    differences = call("subtract", [x, weighted_mean(x, weights, how)])
    return described(weighted_mean(call("square", [differences]), weights, how), "variance", how)


def weighted_deviation(x: Variable, weights: Variable, how: Aggregate) -> Variable:
    """The square root of the weighted variance."""
    return described(call("sqrt", [weighted_variance(x, weights, how)]), "standard_deviation", how)


def described(result: Variable, method: str, how: Aggregate) -> Variable:
    """`result` with CF's `cell_methods` for `method`, in place of those of its last reduction."""
    words = [*(f"{dim}:" for dim in how.over), method, "(comment: weighted)"]
    return result.with_quantity(None, {"cell_methods": " ".join(words)})


def sum_of_weights(x: Variable, weights: Variable, how: Aggregate) -> Variable:
    """The sum of the weights of the valid values, or NaN if that is 0."""
    total = weighted_sum(call("invert", [call("isnan", [x])]), weights, how)
    return call("mask", [total, call("not_equal", [total, 0])])


def _unweighted(x: Variable, weights: Variable, how: Aggregate) -> Aggregate | None:
    """The reduction of the dimensions along which the weights are equal, such as longitude.

    It comes first, since it sums the stored values, and needs no product for each (journal 137).
    """
    over = tuple(dim for dim in how.over if dim in x.dims and dim not in weights.dims)
    return replace(how, over=over, is_total=False) if 0 < len(over) < len(how.over) else None


def _after(how: Aggregate, first: Aggregate) -> Aggregate:
    """The rest of `how`. It skips nothing: a row's sum is NaN if the row has both infinities."""
    over = tuple(dim for dim in how.over if dim not in first.over)
    return replace(how, over=over, min_count="all")


Statistic = Callable[[Variable, Variable, Aggregate], Variable]


@dataclass(frozen=True)
@with_entries
class Weighted(Generic[LazyT]):
    """An array with a weight for each element, which a reduction applies."""

    _reduce: Callable[[Statistic, Dims, bool | None, bool], LazyT]
    """Takes the statistic, the dimensions, `skipna`, and whether the attributes are kept."""
    _in_xarray: Any
    """Has the further methods of xarray that run on tiles."""

    def mean(
        self, dim: Dims = None, *, skipna: bool | None = None, keep_attrs: bool | None = None
    ) -> LazyT:
        """The weighted mean of the valid values. It is NaN if their weights add up to 0."""
        return self._reduce(weighted_mean, dim, skipna, not is_false(keep_attrs))

    def sum(
        self, dim: Dims = None, *, skipna: bool | None = None, keep_attrs: bool | None = None
    ) -> LazyT:
        """The sum of each valid value times its weight. As any product, it has no `units`."""
        return self._reduce(weighted_sum, dim, skipna, False)

    def var(self, dim: Dims = None, *, skipna: bool | None = None) -> LazyT:
        """The weighted variance of the valid values."""
        return self._reduce(weighted_variance, dim, skipna, False)

    def std(self, dim: Dims = None, *, skipna: bool | None = None) -> LazyT:
        """The square root of the weighted variance."""
        return self._reduce(weighted_deviation, dim, skipna, True)

    def sum_of_weights(self, dim: Dims = None) -> LazyT:
        """The sum of the weights of the valid values, or NaN if that is 0."""
        return self._reduce(sum_of_weights, dim, None, False)

    def __getattr__(self, name: str) -> Any:
        if name == "quantile":
            return self._in_xarray.quantile
        one = xr.DataArray([1.0])
        raise missing_attribute(self, name, type(one.weighted(one)))


def difference(x: Variable, dim: str, label: str) -> Variable:
    """Each element minus the one before it, with the labels of the "upper" or the "lower" one."""
    upper, lower = (x.select(dim, {"indices": ends}) for ends in ([1, None], [None, -1]))
    order = [0, 1] if label == "upper" else [1, 0]
    result = call("subtract", [upper, lower], order)
    node = replace(result.node, fields={**result.node.fields, "by_position": [dim]})
    return replace(result, node=node)


def linear_fit(y: Variable, labels: xr.DataArray, dim: str, skipna: bool | None) -> Variable:
    """The slope and the intercept of `y` against the `labels` of `dim`, along a new `degree`."""
    values: Any = labels.values
    if values.dtype.kind == "M":  # As in xarray, dates are nanoseconds since 1970.
        values = values.astype("datetime64[ns]").astype("int64")
    elif hasattr(values[0], "calendar"):
        epoch = values[0].replace(year=1970, month=1, day=1, hour=0, minute=0, second=0)
        values = [(date - epoch.replace(microsecond=0)).total_seconds() * 1e9 for date in values]
    elif values.dtype.kind not in "iuf":
        raise RequestRefused(f"polyfit needs numbers or dates along {labels.name}")
    x = literal(xr.DataArray(np.asarray(values, "float64"), dims=dim))
    min_count = "all" if is_false(skipna) else None
    slope, intercept = (
        reduce_pair(y, x, Aggregate([{"name": name}], (dim,), min_count=min_count))
        for name in ("slope", "intercept")
    )
    is_slope = literal(xr.DataArray([True, False], {"degree": [1, 0]}))
    return call("where", [is_slope, slope, intercept]).relabel("drop_auxiliary")
