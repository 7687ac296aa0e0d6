"""Reducing a variable of a Dataset that lacks some of the reduced dimensions, as a land mask does.

As in xarray, it is reduced along those that it has, and repeated for each group.
"""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.expressions import call
from gridshift.api.operands import literal
from gridshift.api.periods import Grouping
from gridshift.api.user_functions import plain_attributes
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused

_KEEP_ONE_VALUE = ("sum", "mean", "min", "max", "median", "quantile")
"""The reductions that xarray does not apply to a variable without any of the dimensions."""
_ONE = "one element"


def groups_of(reduced: Variable, grouping: Grouping, coordinate: xr.DataArray) -> Variable:
    """1 for each group of `reduced`, which `grouping` made of `coordinate`. An empty one is NaN."""
    ones = xr.DataArray(np.ones(coordinate.size, "int8"), dims=grouping.dim)
    if coordinate.name in coordinate.coords:
        ones = ones.assign_coords({grouping.dim: (grouping.dim, coordinate.data, coordinate.attrs)})
    how = Aggregate([{"name": "max"}], (grouping.dim,), grouping)
    groups = literal(ones).aggregate(how, in_dataset=True)
    # Only with the very labels of `reduced` are both stored in one group.
    labelled = call("isnan", [reduced])
    if others := tuple(dim for dim in reduced.form.dims if dim not in groups.form.dims):
        labelled = labelled.aggregate(Aggregate([{"name": "max"}], others), in_dataset=True)
    return call("where", [labelled, groups, groups])


def reduce(name: str, variable: Variable, how: Aggregate, groups: Variable | None) -> Variable:
    """`how` of `variable`. If it lacks the grouped dimension, it is repeated along `groups`."""
    if how.gives_labels():
        raise RequestRefused(f"{name} has no dimension {how.over[0]!r}\n  Leave it out first.")
    is_grouped = how.grouped and how.grouped.dim in variable.form.dims
    over = tuple(dim for dim in how.over if dim in variable.form.dims)
    own = replace(how, over=over, grouped=how.grouped if is_grouped else None)
    if over:
        reduced = variable.aggregate(own, in_dataset=True)
    elif how.functions[1:] or (how.functions[0]["name"] in _KEEP_ONE_VALUE and not how.replacement):
        reduced = (
            variable
            if how.listed_q or how.functions[1:]
            else variable._with_level(how.functions[0])
        )
        reduced = replace(reduced, form=replace(reduced.form, bare=reduced.form.bare or how.bare))
    else:
        one = literal(xr.DataArray([True], dims=_ONE))
        longer = _described_as(call("where", [one, variable, variable], [1, 0, 2]), variable)
        reduced = longer.aggregate(replace(own, over=(_ONE,)), in_dataset=True)
    if groups is None or is_grouped or how.functions[1:]:
        return reduced
    order = [0, 1] if groups.form.dims[1:] else [1, 0]
    is_group = call("equal", [groups, 1])
    if _template(groups).dtype.kind == "f":
        return _described_as(call("mask", [reduced, is_group], order), reduced)
    return _described_as(call("where", [is_group, reduced, reduced], [*order[::-1], 2]), reduced)


def _described_as(changed: Variable, like: Variable) -> Variable:
    """`changed` with the name and the attributes of `like`."""
    described = changed.with_quantity(like, plain_attributes(_template(like).attrs), name=like.name)
    return replace(described, name=like.name)


def _template(variable: Variable) -> xr.DataArray:
    template: xr.DataArray = Computation({variable.name: variable})._template()[variable.name]
    return template
