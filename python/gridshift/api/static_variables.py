"""Reducing a Dataset in which some variables lack reduced dimensions, as a land mask lacks time.

As in xarray, each variable is reduced along those that it has, and repeated for each group.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

import numpy as np
import xarray as xr

from gridshift.api.computation import template_of
from gridshift.api.expressions import call
from gridshift.api.operands import literal
from gridshift.api.periods import Grouping
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused
from gridshift.udf.blocks import plain_attributes

_KEEP_ONE_VALUE = {"sum", "mean", "min", "max", "median", "quantile"}
"""The reductions that xarray does not apply to a variable that has only other dimensions."""


def reduce(
    variables: Mapping[str, Variable], how: Aggregate, template: Callable[[], xr.Dataset]
) -> dict[str, Variable]:
    """`how` of each of the `variables` of a Dataset that looks like `template()`."""
    if how.gives_labels():
        lacking = [name for name, variable in variables.items() if how.over[0] not in variable.dims]
        raise RequestRefused(
            f"{lacking} have no dimension {how.over[0]!r}\n  Leave them out first."
        )
    reduced = {
        name: along_own_dims(variable, how, template) for name, variable in variables.items()
    }
    if not how.grouped or how.functions[1:]:
        return reduced
    static = [name for name, variable in variables.items() if how.grouped.dim not in variable.dims]
    if static:
        grouped = [variable for name, variable in reduced.items() if name not in static]
        is_group, has_gaps = _groups(grouped, how.grouped, template())
        for name in static:
            repeated = _repeated(reduced[name], is_group, has_gaps)
            reduced[name] = repeated.without_attributes() if how.bare else repeated
    return reduced


def along_own_dims(
    variable: Variable, how: Aggregate, template: Callable[[], xr.Dataset]
) -> Variable:
    """`how` of `variable`, along those of the reduced dimensions that it has."""
    over = tuple(dim for dim in how.over if dim in variable.dims)
    is_grouped = how.grouped and how.grouped.dim in variable.dims
    is_unchanged = how.functions[1:] or ({*how.names} <= _KEEP_ONE_VALUE and not how.replacement)
    is_extreme = how.names in (("min",), ("max",)) and not how.min_count  # It keeps its type.
    if not (variable.dims or how.functions[1:] or is_extreme) and _holds_numbers(variable):
        is_unchanged = False
    if over or not is_unchanged:
        fitted = replace(how, over=over, grouped=how.grouped if is_grouped else None)
        return variable.aggregate(fitted, in_dataset=True)
    if how.names == ("quantile",):  # xarray's quantile of a Dataset drops its scalar coordinates.
        scalars = [str(name) for name, labels in template().coords.items() if not labels.ndim]
        variable = variable.without_coordinates(scalars)
    return variable.without_attributes() if how.bare else variable


def _holds_numbers(variable: Variable) -> bool:
    return template_of(variable).dtype.kind in "biuf"


def _groups(
    grouped: Sequence[Variable], grouping: Grouping, template: xr.Dataset
) -> tuple[Variable, bool]:
    """Whether each group of the `grouped` results has elements, and whether any group has none."""
    dim, dims = grouping.dim, grouping.keys or [grouping.dim]
    labels = {dim: template.coords.variables[dim]} if dim in template.coords else {}
    ones = literal(xr.DataArray(np.ones(template.sizes[dim], "int8"), labels, dim))
    ones = ones.aggregate(Aggregate([{"name": "max"}], (dim,), grouping), in_dataset=True)
    smallest = min(grouped, key=lambda variable: len(variable.dims))
    has_gaps = (
        template_of(replace(ones, source=smallest.source).with_quantity(None)).dtype.kind == "f"
    )
    if has_gaps or not _holds_numbers(smallest):
        return call("equal", [ones, 1]), has_gaps
    # Labels in the plan would tie it to the selected times, and to the source's present length.
    is_missing = call("isnan", [smallest])
    if others := tuple(other for other in smallest.dims if other not in dims):
        is_missing = is_missing.aggregate(Aggregate([{"name": "max"}], others))
    return call("logical_or", [is_missing, True]).relabel("drop_auxiliary"), False


def _repeated(static: Variable, is_group: Variable, has_gaps: bool) -> Variable:
    """`static` for each group. The groups lead, unless it has them or they have several keys."""
    static = static.without_coordinates(is_group.dims)
    order = [0, 1] if is_group.dims[1:] or is_group.dims[0] in static.dims else [1, 0]
    if has_gaps:
        repeated = call("mask", [static, is_group], order)
    else:
        repeated = call("where", [is_group, static, static], [*order[::-1], 2])
    return repeated.with_quantity(static, plain_attributes(template_of(static).attrs))
