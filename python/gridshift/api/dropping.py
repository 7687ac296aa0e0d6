"""Selections that depend on values: `dropna`, and `where(drop=True)` (journal 4441).

The result's labels must be known, so a mask of the dimension is computed at the call. The job
computes the mask again, and fails if it differs.
"""

from __future__ import annotations

import functools
import math
import operator
from collections.abc import Iterable, Mapping
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api.alignment import with_common_labels
from gridshift.api.expressions import call
from gridshift.api.indexers import as_names
from gridshift.api.operands import literal
from gridshift.api.stack import Stacking
from gridshift.api.variable import Aggregate
from gridshift.errors import RequestRefused


class Dropping(Stacking):
    """The methods that Datasets and DataArrays share."""

    def dropna(
        self,
        dim: str,
        *,
        how: str = "any",
        thresh: int | None = None,
        subset: Iterable[str] | None = None,
    ) -> Self:
        """Leaves out the labels of `dim` at which "any" or "all" values are missing.

        With `thresh`, it keeps those that have so many values. It reads the array at once.
        """
        if dim not in self.dims:
            raise RequestRefused(f"there is no dimension {dim!r}; choose from {self.dims}")
        if thresh is None and how not in ("any", "all"):
            raise RequestRefused(f'how is "any" or "all", not {how!r}')
        whole: Any = self
        arrays = [whole]
        if self._in_xarray is xr.Dataset:
            arrays = [whole[name] for name in (whole if subset is None else as_names(subset))]
        arrays = [array for array in arrays if dim in array.dims]
        if not arrays or not all(isinstance(array, Dropping) for array in arrays):
            raise RequestRefused(f"subset must name variables, of which one has {dim}")
        if thresh is None:
            cells = sum(math.prod(array.shape) // self.sizes[dim] for array in arrays)
            thresh = cells if how == "any" else 1
        counts = [
            array.count([*{*array.dims} - {dim}]) if array.ndim > 1 else array.notnull() * 1
            for array in map(_without_auxiliary, arrays)
        ]
        return self._where_true({dim: functools.reduce(operator.add, counts) >= thresh})

    def _where_dropping(self, cond: Any, other: Any) -> Self:
        if getattr(cond, "_in_xarray", type(cond)) is not xr.DataArray:
            raise RequestRefused("where can drop labels only by a condition that is a DataArray")
        self, cond = with_common_labels([self, cond], "inner")
        kept = {
            str(dim): cond.any([own for own in cond.dims if own != dim])
            if cond.ndim > 1
            else cond.astype(bool)
            for dim in cond.dims
        }
        masked: Self = self.where(cond, other)
        if isinstance(cond, xr.DataArray):
            return masked.isel({dim: mask.values for dim, mask in kept.items()})
        return masked._where_true(kept)

    def _where_true(self, masks: Mapping[str, Any]) -> Self:
        """The elements that a lazy mask of each of some dimensions keeps."""
        values = {dim: _without_auxiliary(mask).values for dim, mask in masks.items()}
        selected = self.isel(values)
        for dim, mask in masks.items():
            selected = selected._unless_changed(mask, values[dim])
        return selected

    def _unless_changed(self, array: Any, values: np.ndarray) -> Self:
        """The same object, whose job fails unless the lazy `array` still has these `values`."""
        templates = self._templates_by_name()
        numbers = [name for name in templates if templates[name].dtype.kind in "biuf"]
        if not numbers:
            raise RequestRefused("only numbers are selected by values\n  Compute the dates first.")
        now = array.drop_vars([*array.coords]).astype(values.dtype)._operand("")
        guard = call("checked_same", [now, literal(xr.DataArray(values, dims=array.dims))])
        guard = guard.aggregate(Aggregate([{"name": "max"}], array.dims)) if array.ndim else guard
        return self._guarded(dict.fromkeys(numbers, guard))


def _without_auxiliary(array: Any) -> Any:
    return array._each(lambda variable: variable.relabel("drop_auxiliary"))
