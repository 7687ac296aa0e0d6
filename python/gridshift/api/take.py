"""Selections with gaps: lists, steps, masks and points (journal 135).

xarray itself turns the indexers into positions, on an array that has only the coordinates.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.logical_plan import Node
from gridshift.api.operands import labels_of
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


@dataclass(frozen=True)
class Take:
    """Elements that lie along one dimension afterwards."""

    dim: str
    positions: Mapping[str, np.ndarray]
    """For each dimension that they are taken from, their positions. Points have several."""
    labels: xr.DataArray | None = None
    """New labels of `dim`."""
    keeps_coordinates: bool = False
    """Whether those are its first labels, and leave it its other coordinates."""

    def of(self, variable: Variable) -> Variable:
        """The taken elements of `variable`, which may lack some of the dimensions."""
        form = variable.form
        runs = {dim: _runs(own) for dim, own in self.positions.items() if dim in form.dims}
        if not runs:
            return variable
        match list(runs.items()):
            case [(dim, [[start, 1, count]])] if dim == self.dim and self.labels is None:
                return variable.select(dim, {"indices": [start, start + count]})
        # The points may take the name of a dimension that has gone.
        variable = variable.without_scalars([self.dim])
        form = variable.form
        inputs = (variable.node, *([] if self.labels is None else [labels_of(self.labels)]))
        fields = {"positions": runs, "keeps_coordinates": self.keeps_coordinates or None}
        node = Node("take", {"dim": self.dim, **fields}, inputs)
        keeps_labels = self.labels is None and list(runs) == [self.dim]
        form = replace(
            form,
            dims=tuple(dict.fromkeys(self.dim if dim in runs else dim for dim in form.dims)),
            periods={
                dim: it for dim, it in form.periods.items() if keeps_labels or dim not in runs
            },
            looked_up=frozenset(it for it in form.looked_up if keeps_labels or it[0] not in runs),
            selections=(*form.selections, (self.dim, repr(runs))),
        )
        return replace(variable, node=node, form=form)


def takes(
    template: Any, select: Callable[[xr.Dataset], xr.Dataset]
) -> Iterator[Take | tuple[str, int]]:
    """What `select` keeps of an array like `template`: takes, and single positions."""
    names = {str(dim): f"position along {dim}" for dim in template.sizes}
    numbered = {name: (dim, np.arange(template.sizes[dim])) for dim, name in names.items()}
    try:
        selected = select(xr.Dataset(numbered, template.coords))
    except (KeyError, IndexError, ValueError, TypeError, NotImplementedError) as error:
        reason = error.args[0] if error.args else error
        raise RequestRefused(f"cannot make this selection: {reason}") from error
    along: dict[str, dict[str, np.ndarray]] = {}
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
            yield dim, int(positions)
    for dim, lists in along.items():
        is_labelled = dim in selected.coords and not (dim in lists and dim in template.coords)
        has_others = dim in lists and any(dim in own.dims for own in template.coords.values())
        is_all = list(lists) == [dim] and np.array_equal(lists[dim], numbered[names[dim]][1])
        if is_labelled or not is_all:
            labels = selected[dim] if is_labelled else None
            yield Take(dim, lists, labels, keeps_coordinates=is_labelled and has_others)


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
