"""Coordinates in conflict: with those of another operand, or with the name of their array."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.expressions import agree
from gridshift.api.grouping import GroupBy
from gridshift.api.operands import LITERAL_NAME
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


def in_conflict(operands: Sequence[Any]) -> frozenset[str]:
    """The names of the coordinates that two of `operands` have with different values.

    Operands are lazy arrays, xarray's objects or scalars. Labels of dimensions do not count.
    """
    operands = [own._array if isinstance(own, GroupBy) else own for own in operands]
    lazies = [own for own in operands if isinstance(own, Computation)]
    in_memory = [own for own in operands if isinstance(own, xr.DataArray | xr.Dataset)]
    variables = [own for lazy in lazies for own in lazy._variables.values()]
    if not any(map(_auxiliary, in_memory)) and (not lazies[1:] or _have_one_origin(variables)):
        return frozenset()
    try:
        each = [*map(_auxiliary, in_memory), *map(_auxiliary, lazies[:-1])]
        each += [_auxiliary(lazies[-1])] if any(each) else []
    except (RequestRefused, ValueError):  # What cannot be planned or decoded alone may yet run.
        return frozenset()
    first = {name: own for coordinates in each for name, own in coordinates.items()}
    return frozenset(
        str(name)
        for coordinates in each
        for name, own in coordinates.items()
        if own is not first[name] and not agree(own, first[name])
    )


def without_disputed_labels(variables: Mapping[str, Variable]) -> Mapping[str, Variable]:
    """The `variables` of a Dataset, without the scalar coordinates that differ between sources.

    A result has those of its first source alone, and readers attach them to all its variables.
    A label that only Python knows gives way to a stored one.
    """
    forms = [own.form for own in variables.values()]
    stored = {own.shown(dim) for own in forms for dim in (*own.dims, *own.scalars - own.dropped)}
    variables = {
        name: replace(own, form=own.form.without_left_labels(stored))
        for name, own in variables.items()
    }
    sources = {own.source for own in variables.values()} - {""}
    if len(sources) < 2:
        return variables
    parts = [
        Computation({name: own for name, own in variables.items() if own.source == source})
        for source in sorted(sources)
    ]
    disputed = {
        name
        for name in in_conflict(parts) - {"quantile"}  # The engine stores each array's own level.
        if not any(name in part.coords and part.coords[name].ndim for part in parts)
    }
    return {name: own.without_coordinates(disputed) for name, own in variables.items()}


def stored_name(name: str, array: Variable) -> str:
    """The name in a store of an `array` that xarray calls `name`, as it may call a coordinate too.

    `where(x.lat > 0, x, 0)` is named lat. Only an xarray operand passes on such a name.
    """
    is_dim = array.has(name) or name in map(array.form.shown, array.form.dims)
    is_taken = is_dim or (array.name == LITERAL_NAME != name and _has_coordinate(array, name))
    return f"{name}_values" if is_taken else name


@functools.lru_cache(maxsize=1)
def _has_coordinate(array: Variable, name: str) -> bool:
    with contextlib.suppress(RequestRefused, ValueError):  # The request itself will say why.
        return name in Computation({f"{name}_values": array}).coords
    return False


def _have_one_origin(variables: Sequence[Variable]) -> bool:
    """Whether all have the same elements of one source, so that no metadata need be read."""
    scalars = {dim for own in variables for dim in own.form.scalars}
    dims = {dim for own in variables for dim in own.form.dims}
    # The level of a single quantile is a coordinate of the engine's, and a selected one is not.
    # Nor is one that grouped arithmetic has added.
    forms = [own.form for own in variables]
    if len({("quantile" in own.scalars, own.levels(), own.left_labels) for own in forms}) > 1:
        return False
    # A Dataset's variable that lacks a selected dimension would take another operand's label.
    for dim in scalars:
        chosen = {tuple(at for at in own.selections if at[0] == dim) for own in forms}
        if len(chosen) > 2 and () in chosen:
            return False
    return len({own.source for own in variables} - {""}) < 2 and not scalars & dims


def _auxiliary(operand: Any) -> dict[Hashable, xr.Variable]:
    coords = (operand._template() if isinstance(operand, Computation) else operand).coords
    return {name: own for name, own in coords.variables.items() if name not in coords.dims}
