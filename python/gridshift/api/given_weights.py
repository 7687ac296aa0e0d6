"""Finds the dimensions of an array whose cells given weights number (journal 2503)."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.cell_bounds import grid_variables
from gridshift.api.computation import Computation
from gridshift.api.logical_plan import Node
from gridshift.errors import RequestRefused
from gridshift.weights.given import GivenWeights
from gridshift.weights.grids import Grid

_ADVICE = "Regrid the array as it is stored, or assign its latitudes and longitudes."


def source_of(array: Computation, given: GivenWeights) -> Grid | dict[str, int]:
    """The grid of `array`. If it has no latitudes, the dimensions in the order of `given`."""
    own = grid_variables(array)
    if grid := Grid.find(own) or Grid.of_rotated_pole(own):
        return grid
    if given.shape is None:
        return Grid.of(own, "the array")
    sizes = {str(dim): size for dim, size in array.sizes.items()}
    fitting = _fitting_dims(array, given.source_shape, given.shape[1])
    if not fitting:
        cells = " by ".join(f"{size:,}" for size in given.source_shape or given.shape[1:])
        raise RequestRefused(
            f"the weights are for {cells} cells, and not for {sizes}\n"
            "  Regrid before you select a region, or make them anew."
        )
    dims = fitting[-1]
    having = [variable for variable in array._variables.values() if {*dims} <= {*variable.dims}]
    stored = {order for variable in having for order in _stored_orders(variable.node, dims)}
    if given.source_shape and len(dims) == 2:
        if len({*given.source_shape}) == 2:
            dims = dims if sizes[dims[0]] == given.source_shape[0] else dims[::-1]
            return {dim: sizes[dim] for dim in dims}
        if sorted(axes := [_axis_of(own, dim) for dim in dims]) == ["X", "Y"]:
            return {dim: sizes[dim] for dim in (dims if axes[0] == "Y" else dims[::-1])}
        dims = min(stored, default=dims)
    if stored - {dims}:
        raise RequestRefused(
            f"the array is transposed, and the weights do not say which of {dims} are their rows"
            f"\n  {_ADVICE}"
        )
    return {dim: sizes[dim] for dim in dims}


def _fitting_dims(
    array: Computation, shape: tuple[int, ...] | None, cells: int
) -> list[tuple[str, ...]]:
    """Each one or two dimensions that have so many `cells`, and this `shape` in either order."""
    widest = max((variable.dims for variable in array._variables.values()), key=len)

    def fits(dims: tuple[str, ...]) -> bool:
        sizes = sorted(array.sizes[dim] for dim in dims)
        return sizes == sorted(shape) if shape and dims[1:] else math.prod(sizes) == cells

    return [
        dims for count in (2, 1) for dims in itertools.combinations(widest, count) if fits(dims)
    ]


def _axis_of(grid: xr.Dataset, dim: str) -> str:
    """X or Y, if the CF attributes of `dim` say so."""
    attrs = grid.variables[dim].attrs if dim in grid.variables else {}
    by_name = {"grid_longitude": "X", "projection_x_coordinate": "X"}
    by_name |= {"grid_latitude": "Y", "projection_y_coordinate": "Y"}
    return by_name.get(str(attrs.get("standard_name")), str(attrs.get("axis")))


def _stored_orders(node: Node, dims: Sequence[str]) -> Iterator[tuple[str, ...]]:
    """The order of `dims` in each source of `node`. Refuses steps that reorder their elements."""
    pending, seen = [(node, {dim: dim for dim in dims})], set()
    while pending:
        node, later_names = pending.pop()
        if (key := (node, *later_names)) in seen:
            continue
        seen.add(key)
        match node.fields:
            case {"change": {"rename": names} | {"swap": names}}:
                old_names = {new: old for old, new in names.items()}
                later_names = {old_names.get(dim, dim): last for dim, last in later_names.items()}
            case {"change": {"split": {"into": into}}} if later_names.keys() & dict(into):
                raise _reordered(dims)
            case {"dim": dim, "positions": positions} if dim in later_names:
                _check_keeps_order(node.inputs[0], positions, dims)
            case {"variables": names} if node.opened:
                for stored in (node.opened.variables[name]["dims"] for name in names):
                    if later_names.keys() <= {*stored}:
                        yield tuple(later_names[dim] for dim in stored if dim in later_names)
        inputs = node.inputs[:1] if node.op == "relabel" else node.inputs
        pending += [(earlier, later_names) for earlier in inputs]


def _check_keeps_order(node: Node, positions: Mapping[str, Any], dims: Sequence[str]) -> None:
    """Refuses `positions` of `node`, in a plan's runs, unless they ascend in the stored order."""
    for order in {*_stored_orders(node, [*positions])} or [positions]:
        taken = [
            np.concatenate(
                [start + step * np.arange(count) for start, step, count in positions[dim]]
            )
            for dim in order
        ]
        if (np.diff(np.lexsort(taken[::-1])) != 1).any():
            raise _reordered(dims)


def _reordered(dims: Sequence[str]) -> RequestRefused:
    return RequestRefused(
        f"the cells along {tuple(dims)} have been rearranged, and without latitudes they cannot "
        f"be matched with the weights\n  {_ADVICE}"
    )
