"""Selections with gaps: lists, steps, masks and points (journal 135)."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from gridshift.api.logical_plan import Node
from gridshift.api.variable import Variable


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


def positions_of(runs: list[list[int]]) -> np.ndarray:
    """The positions that the `runs` of a take stand for."""
    return np.concatenate([start + step * np.arange(count) for start, step, count in runs])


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
