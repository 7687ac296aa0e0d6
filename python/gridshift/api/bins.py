"""`groupby_bins`: the elements that lie in a bin are grouped by its label."""

from __future__ import annotations

from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.grouping import Groupable, GroupBy
from gridshift.api.reductions import Dims
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused


class Binning(Groupable):
    """The method that Datasets and DataArrays share."""

    def groupby_bins(
        self, group: Any, bins: Any, right: bool = True, labels: Any = None, **options: Any
    ) -> Bins:
        """Groups by the bin in which `group` lies: a coordinate, a variable, or a named array.

        The arguments are those of `pandas.cut`. A lazy `group` is computed first. Without `labels`,
        bins are labelled by intervals, which files hold as text.
        """
        group = self[group] if isinstance(group, str) else group  # type: ignore[index]
        group = group.compute() if isinstance(group, Groupable) else group
        if not isinstance(group, xr.DataArray) or group.name is None or not group.ndim:
            raise RequestRefused("groupby_bins takes a name, or a named array with a dimension")
        try:
            binned = pd.cut(group.values.ravel(), bins, right, labels, **options)
            codes, categories = binned.codes.reshape(group.shape), binned.categories
        except (AttributeError, TypeError, ValueError) as error:
            raise RequestRefused(f"cannot make these bins: {error}") from error
        if (codes < 0).all():
            raise RequestRefused(f"no value of {group.name} lies in a bin")
        numbers = group.copy(data=np.where(codes < 0, np.nan, codes)).rename(f"{group.name}_bins")
        if group.ndim == 1 and (codes < 0).any():
            self._key(numbers.fillna(0))  # Refuses other labels than the array's.
            inside = {str(group.dims[0]): codes >= 0}
            self, numbers = self.isel(inside), numbers.isel(inside)
        return Bins(**vars(replace(self.groupby(numbers))), _labels=categories)


@dataclass(frozen=True, eq=False)
class Bins(GroupBy):
    """An array grouped by the numbers of bins. A reduction has NaN for an empty bin."""

    _labels: pd.Index = field(kw_only=True)

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        reduced: Any = super()._reduce(how, dim)
        if not isinstance(reduced, Groupable):
            raise RequestRefused("bins take one reduction at a time\n  Merge the results.")
        (name,), numbers = self._grouping.keys, np.arange(len(self._labels), dtype=float)
        if reduced.sizes[name] < numbers.size:
            reduced = reduced.reindex({name: numbers})
        if not isinstance(self._labels, pd.IntervalIndex):
            labels = xr.Variable(name, np.asarray(self._labels))
            return reduced._with_coordinates({name: labels})  # type: ignore[no-any-return]
        intervals = {str(interval): interval for interval in self._labels}

        def noted(variable: Variable) -> Variable:
            return replace(variable, node=replace(variable.node, intervals=intervals))

        labelled: Groupable = reduced._with_coordinates({name: xr.Variable(name, list(intervals))})
        return labelled._each(noted)

    def _ungrouped(self, *_: Any, **__: Any) -> Any:
        raise RequestRefused(
            "an array that is grouped into bins can only be reduced\n"
            "  For arithmetic, use groupby with an array of the bins' numbers."
        )

    cumsum = _ungrouped
