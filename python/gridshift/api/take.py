"""Selections with gaps: lists, steps, masks and points (journal 135).

xarray itself turns the indexers into positions, on an array that has only the coordinates.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.logical_plan import Node
from gridshift.api.variable import Variable, concatenated
from gridshift.errors import RequestRefused

_MAX_ROWS = 1024
"""The most lists of points in a selection by arrays. Each list is read by itself."""


@dataclass(frozen=True)
class Take:
    """Elements that lie along one dimension afterwards."""

    dim: str
    positions: Mapping[str, np.ndarray]
    """For each dimension that they are taken from, their positions. Points have several."""

    def of(self, variable: Variable) -> Variable:
        """The taken elements of `variable`, which may lack some of the dimensions."""
        runs = {dim: _runs(at) for dim, at in self.positions.items() if dim in variable.dims}
        if not runs:
            return variable
        match list(runs.items()):
            case [(dim, [[start, 1, count]])] if dim == self.dim:
                return variable.select(dim, {"indices": [start, start + count]})
        node = Node("take", {"dim": self.dim, "positions": runs}, (variable.node,))
        dims = tuple(dict.fromkeys(self.dim if dim in runs else dim for dim in variable.dims))
        return replace(variable, node=node, dims=dims)


@dataclass(frozen=True)
class TakeArrays:
    """Points that lie along several dimensions afterwards, as in `sel(time=init + lead)`.

    It takes the points along the longest of those, and concatenates them along the others.
    """

    positions: Mapping[str, xr.Variable]
    """For each dimension that the points are taken from, their positions."""

    def of(self, variable: Variable) -> Variable:
        """The taken elements of `variable`, without any coordinate along the new dimensions."""
        positions = {dim: at for dim, at in self.positions.items() if dim in variable.dims}
        each = (positions[dim].dims if dim in positions else [dim] for dim in variable.dims)
        dims = dict.fromkeys(str(new) for dims in each for new in dims)
        return _in_rows(variable, positions).transposed([*dims])


def _in_rows(variable: Variable, positions: Mapping[str, xr.Variable]) -> Variable:
    sizes = {str(dim): size for at in positions.values() for dim, size in at.sizes.items()}
    if len(sizes) > 1:
        if (rows := np.prod([*sizes.values()]) // max(sizes.values())) > _MAX_ROWS:
            raise RequestRefused(
                f"cannot select by arrays of {rows} rows, and at most by {_MAX_ROWS}\n"
                "  Flatten the arrays, and reshape the result in xarray."
            )
        across = min(sizes, key=sizes.__getitem__)
        each = (
            {dim: at.isel({across: row}, missing_dims="ignore") for dim, at in positions.items()}
            for row in range(sizes[across])
        )
        return concatenated([_in_rows(variable, row) for row in each], across)
    for dim, at in positions.items():
        if not at.ndim:
            variable = variable.select(dim, {"indices": [int(at), int(at) + 1]}, squeeze=True)
    lists = {dim: at.values for dim, at in positions.items() if at.ndim}
    return Take(next(iter(sizes)), lists).of(variable) if lists else variable


@dataclass(frozen=True)
class Selected:
    """What xarray's selection does."""

    single: Mapping[str, int]
    """The position along each dimension of which one element is selected, and that goes."""
    takes: list[Take]
    by_arrays: TakeArrays | None
    coordinates: Mapping[Hashable, xr.Variable]
    """The coordinates that the indexers bring along, such as the names of stations."""


def position_name(dim: Hashable) -> str:
    return f"position along {dim}"


def numbered(template: Any) -> xr.Dataset:
    """The coordinates of `template`, with a variable of the positions along each dimension."""
    sizes = template.sizes.items()
    return xr.Dataset(
        {position_name(dim): (dim, np.arange(n)) for dim, n in sizes}, template.coords
    )


def selected_by(select: Callable[[xr.Dataset], xr.Dataset], template: Any) -> Selected:
    """What `select` keeps of an array like `template`."""
    try:
        selected = select(numbered(template))
    except (KeyError, IndexError, ValueError, TypeError, NotImplementedError) as error:
        reason = error.args[0] if error.args else error
        raise RequestRefused(f"cannot make this selection: {reason}") from error
    along: dict[str, dict[str, np.ndarray]] = {}
    single, arrays = {}, {}
    every = {str(dim): selected.variables[position_name(dim)] for dim in template.sizes}
    of_arrays = {
        new for positions in every.values() if positions.ndim > 1 for new in positions.dims
    }
    for dim, positions in every.items():
        if not positions.size:
            raise RequestRefused(f"this selects nothing of {dim}")
        if of_arrays.intersection(positions.dims) or (dim in of_arrays and positions.ndim):
            arrays[dim] = positions
        elif positions.ndim:
            along.setdefault(str(positions.dims[0]), {})[dim] = positions.values
        else:
            single[dim] = int(positions)
    takes = [
        Take(dim, lists)
        for dim, lists in along.items()
        if list(lists) != [dim] or not np.array_equal(lists[dim], np.arange(template.sizes[dim]))
    ]
    of_arrays = {new for positions in arrays.values() for new in positions.dims}
    coordinates = {
        name: labels
        for name, labels in selected.coords.variables.items()
        # An index that is made of another coordinate has no labels in the planner.
        if name not in template.coords
        or (name in along and name not in along[name])
        or of_arrays.intersection(labels.dims)
    }
    return Selected(single, takes, TakeArrays(arrays) if arrays else None, coordinates)


def _runs(positions: np.ndarray) -> list[list[int]]:
    """`positions` as arithmetic progressions: a start, a step and a count for each."""
    steps = np.diff(positions)
    changes = np.append(np.flatnonzero(np.diff(steps)) + 1, len(steps))
    runs, start = [], 0
    while start < len(steps):
        last = int(changes[np.searchsorted(changes, start, side="right")])
        runs.append([int(positions[start]), int(steps[start]), last - start + 1])
        start = last + 1
    return runs + [[int(position), 1, 1] for position in positions[start:]]
