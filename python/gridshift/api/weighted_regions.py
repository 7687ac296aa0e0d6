"""`weighted` by masks of regions, as regionmask's users write it. It runs as sparse weights."""

from __future__ import annotations

import math
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
import xarray as xr

from gridshift.api import sparse, statistics
from gridshift.api.computation import Computation
from gridshift.api.expressions import call
from gridshift.api.operands import literal, without_coordinates_of
from gridshift.api.variable import Aggregate, Variable
from gridshift.plain import along
from gridshift.weights.matrix import MAX_ENTRIES, Entries, Matrix


@dataclass(frozen=True, eq=False)
class WeightedRegions:
    """Weights that have dimensions of their own, beside exactly those that are reduced."""

    matrix: Matrix
    labels: Variable
    """An array that has only the weights' own dimensions, with their coordinates."""

    @classmethod
    def of(
        cls, array: Computation, weights: xr.DataArray, over: Collection[str]
    ) -> WeightedRegions | None:
        """None unless `weights`, which are aligned with `array`, are such and fit a matrix."""
        if not set() < {*over} < {*weights.dims}:
            return None
        template = array._template()
        old = {str(dim): size for dim, size in template.sizes.items() if dim in weights.dims}
        new = {str(dim): size for dim, size in weights.sizes.items() if dim not in old}
        if old.keys() != {*over} or not all(_fits(weights, template, dim) for dim in old):
            return None
        if weights.dtype.kind not in "biuf" or not weights.size:
            return None
        values = along(weights.variable, new | old).reshape(-1, math.prod(old.values()))
        if np.count_nonzero(values) > MAX_ENTRIES:
            return None
        rows, columns = np.nonzero(values)
        entries = Entries(rows, columns, values[rows, columns].astype("float64"))
        if not (np.isfinite(entries.weights) & (entries.weights > 0)).all():
            return None
        corner = weights.isel(dict.fromkeys(old, 0), drop=True)
        labels = literal(without_coordinates_of(array._template, corner))
        return cls(Matrix(old, new, entries), labels)

    def reduce(self, statistic: statistics.Statistic, x: Variable) -> Variable:
        """What `statistics.weighted` gives of `x`, which has all the reduced dimensions."""
        name, method = _STATISTICS[statistic]
        is_of_weights = statistic is statistics.sum_of_weights
        values = call("invert", [call("isnan", [x])]) if is_of_weights else x
        result = sparse.weighted(values, [self.matrix], name, min_valid_share=0.0)
        if is_of_weights:
            result = call("mask", [result, call("not_equal", [result, 0])])
        elif statistic is statistics.weighted_deviation:
            result = call("sqrt", [result])
        result = statistics.described(result, method, Aggregate([], (*self.matrix.old,)))
        products = call("multiply", [x, self.labels])
        return result.transposed(products.dims).relabel("drop_auxiliary").relabel("share", products)


_STATISTICS: dict[statistics.Statistic, tuple[str, str]] = {
    statistics.weighted_mean: ("mean", "mean"),
    statistics.weighted_sum: ("sum", "sum"),
    statistics.sum_of_weights: ("sum", "sum"),
    statistics.weighted_variance: ("var", "variance"),
    statistics.weighted_deviation: ("var", "standard_deviation"),
}
"""The statistic of the sparse weights behind each, and its name in CF's `cell_methods`."""


def _fits(weights: xr.DataArray, template: xr.Dataset | xr.DataArray, dim: str) -> bool:
    """Whether the `weights` have the labels of `template` along `dim`, and those are no dates.

    A reader needs all the elements behind one result, and archives are stored as maps.
    """
    theirs, ours = weights.indexes.get(dim), template.indexes.get(dim)
    if hasattr(ours, "year") or weights.sizes[dim] != template.sizes[dim]:
        return False
    return theirs is None or ours is None or bool(theirs.equals(ours))
