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
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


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
class Selected:
    """What xarray's selection does."""

    single: Mapping[str, int]
    """The position along each dimension of which one element is selected, and that goes."""
    takes: list[Take]
    coordinates: Mapping[Hashable, xr.Variable]
    """The coordinates that the indexers bring along, such as the names of stations."""


def selected_by(select: Callable[[xr.Dataset], xr.Dataset], template: Any) -> Selected:
    """What `select` keeps of an array like `template`."""
    names = {str(dim): f"position along {dim}" for dim in template.sizes}
    numbered = {name: (dim, np.arange(template.sizes[dim])) for dim, name in names.items()}
    try:
        selected = select(xr.Dataset(numbered, template.coords))
    except (KeyError, IndexError, ValueError, TypeError, NotImplementedError) as error:
        reason = error.args[0] if error.args else error
        raise RequestRefused(f"cannot make this selection: {reason}") from error
    along: dict[str, dict[str, np.ndarray]] = {}
    single = {}
    for dim, positions in ((dim, selected[name]) for dim, name in names.items()):
        if positions.ndim > 1:
            raise RequestRefused(
                f"cannot select {dim} by an array of {positions.ndim} dimensions\n"
                "  Flatten the array, and reshape the result in xarray."
            )
        if not positions.size:
            raise RequestRefused(f"this selects nothing of {dim}")
        if positions.ndim:
            along.setdefault(str(positions.dims[0]), {})[dim] = positions.values
        else:
            single[dim] = int(positions)
    takes = [
        Take(dim, lists)
        for dim, lists in along.items()
        if list(lists) != [dim] or not np.array_equal(lists[dim], numbered[names[dim]][1])
    ]
    coordinates = {
        name: labels
        for name, labels in selected.coords.variables.items()
        # An index that is made of another coordinate has no labels in the planner.
        if name not in template.coords or (name in along and name not in along[name])
    }
    return Selected(single, takes, coordinates)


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
