"""Applies sparse matrices to a variable, with the plan's `sparse_weights` (journal 1620)."""

from __future__ import annotations

import functools
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from gridshift.api.logical_plan import Node
from gridshift.api.operands import list_of
from gridshift.api.take import Take
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.plain import AnyDataset
from gridshift.weights.matrix import Matrix

_SHARE_TOLERANCE = 1e-6
"""As in xESMF, a share of a cell's weight that is this close to 0 or 1 counts as that."""


def weighted(
    variable: Variable,
    matrices: Sequence[Matrix],
    statistic: str,
    min_valid_share: float | None = None,
    keeps_float32: bool = False,
) -> Variable:
    """`variable` with the old dimensions of each matrix replaced by its new ones, without labels.

    It is returned as it is if it has none of them. The other arguments are the operator's.
    """
    old = [dim for matrix in matrices for dim in matrix.old]
    if not (shared := [dim for dim in old if dim in variable.dims]):
        return variable
    if shared != old:
        raise RequestRefused(
            f"{variable.name} has only {shared} of the dimensions {old}\n  Leave it out."
        )
    dims, arrays = list(variable.dims), list[Node]()
    for matrix in matrices:
        takes, _, nodes = _in_plan(matrix)
        for take in takes:
            variable = take.of(variable)
        arrays += nodes
    replaced = {min(matrix.old, key=dims.index): list(matrix.new) for matrix in matrices}
    dims = [new for dim in dims for new in replaced.get(dim, [] if dim in old else [dim])]
    if len(set(dims)) < len(dims):
        raise RequestRefused(f"the result would have a dimension twice: {dims}\n  Rename one.")
    fields = {
        "matrices": [_in_plan(matrix)[1] for matrix in matrices],
        "statistic": statistic,
        "min_valid_share": min_valid_share,
        "keeps_float32": keeps_float32 or None,
    }
    node = Node("sparse_weights", fields, (variable.node, *arrays))
    return replace(variable, node=node, dims=tuple(dims), is_boolean=False)


def regridded(
    variable: Variable,
    grid: AnyDataset,
    matrices: Sequence[Matrix],
    statistic: str = "mean",
    na_thres: float | None = 1.0,
) -> Variable:
    """`variable`, taken from its `grid` to another. Without `na_thres`, no NaN is skipped."""
    share = None
    if na_thres is not None:
        share = min(max(1 - na_thres, _SHARE_TOLERANCE), 1 - _SHARE_TOLERANCE)
    result = weighted(variable, matrices, statistic, share, keeps_float32=True)
    return variable if result is variable else off_its_grid(result, grid)


def off_its_grid(variable: Variable, grid: AnyDataset) -> Variable:
    """`variable` without the grid mapping and the cell measures that it had on its `grid`."""
    described = grid.variables.items()
    mappings = [str(name) for name, array in described if "grid_mapping_name" in array.attrs]
    removed = {"grid_mapping": None, "cell_measures": None}
    return variable.relabel({"attributes": removed}).without_coordinates(mappings)


@functools.lru_cache(maxsize=4)
def _in_plan(matrix: Matrix) -> tuple[list[Take], dict[str, object], list[Node]]:
    """The selections of what `matrix` needs, its dimensions after those, and its literals."""
    kept, narrowed = matrix.narrowed()
    takes = [Take(dim, {dim: at}) for dim, at in kept.items() if len(at) < matrix.old[dim]]
    arrays = [list_of(array).node for array in narrowed.compressed()]
    if narrowed.masked is not None:
        is_masked = np.zeros([*narrowed.old.values()], bool)
        is_masked.flat[narrowed.masked] = True
        arrays.append(list_of(is_masked, (*narrowed.old,)).node)
    return takes, {"from": [*narrowed.old.items()], "to": [*narrowed.new.items()]}, arrays
