"""xarray's methods that align two objects first."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api import cell_bounds
from gridshift.api.alignment import align, for_arithmetic, templates_of, with_common_labels
from gridshift.api.lazy_indexers import LazyIndexers
from gridshift.api.operands import holding
from gridshift.api.reindex import with_attributes_of
from gridshift.api.units import UNITS, have_same_units, without
from gridshift.api.variable import Variable, concatenated
from gridshift.errors import RequestRefused
from gridshift.udf.blocks import plain_attributes


class Combining(LazyIndexers):
    """The methods that Datasets and DataArrays share."""

    def fillna(self, value: Any) -> Self:
        """The elements, with `value` in place of NaN. Labels that only `value` has are ignored."""
        _, value = for_arithmetic([self, value], join="left")
        return self.where(self.notnull(), value)

    def combine_first(self, other: Any) -> Self:
        """The elements under the labels of both, with those of `other` where these are missing."""
        if hasattr(type(other), "data_vars") and self._in_xarray is xr.DataArray:
            raise RequestRefused("a DataArray cannot be combined with a Dataset\n  Use to_dataset.")
        ours, theirs = with_common_labels([self, other], "outer")
        like, (beside,) = self._templates_by_name(), templates_of([other])

        def described(name: str, filled: Variable) -> Variable:
            attributes = like[name].attrs
            filler = beside.get(name) if isinstance(beside, xr.Dataset) else beside
            if have_same_units([attributes, getattr(filler, "attrs", attributes)]):
                return with_attributes_of(filled, ours._variables[name], attributes)
            return filled.with_quantity(None, plain_attributes(without(UNITS, attributes)))

        combined: Self = ours.fillna(theirs)._changed(described)
        return combined

    def broadcast_like(self, other: Any) -> Self:
        """The elements under the labels of both, repeated along the dimensions of `other`."""
        ours, theirs = align(self, other, join="outer")
        sizes = {dim: array.sizes[dim] for array in (theirs, ours) for dim in array.dims}
        labels = {
            dim: array[dim].variable
            for array in (theirs, ours)
            for dim in array.dims
            if dim in array.indexes and not ours._all_have([dim])
        }

        # A saved plan may run on another source, whose labels these are not.
        is_of_same_source = isinstance(theirs, Combining) and theirs._source == ours._source
        pins = theirs._pinned(labels)._variables.values() if labels and is_of_same_source else ()

        def repeated(variable: Variable) -> Variable:
            for dim in [dim for dim in sizes if dim not in variable.dims]:
                variable = variable.without_coordinates([dim]).expanded(dim, sizes[dim])
            for pin in {own.dims: own for own in pins}.values():
                variable = variable.requiring(pin)
            return variable

        bounds = cell_bounds.known_to(theirs, labels)
        broadcast: Self = ours._each(repeated)._with_coordinates(labels, bounds)
        return broadcast.transpose(*sizes)

    def _with_equal_labels(self, other: Any) -> tuple[Any, ...]:
        return tuple(with_common_labels([self, other], "exact"))


def as_one_array(
    variables: Mapping[str, Variable], dim: str, attributes: Mapping[str, Any]
) -> Variable:
    """The `variables` of a Dataset along a new first dimension, which their names label."""
    each = [variable.without_coordinates([dim]) for variable in variables.values()]
    names = holding(dim, xr.Variable(dim, np.array([*variables], object)))
    joined = concatenated(each, dim).with_coordinates([dim], of=names).without_attributes()
    return joined.relabel({"attributes": plain_attributes(attributes)})
