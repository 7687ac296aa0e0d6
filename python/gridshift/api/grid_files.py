"""The options of `grid_options` that need xarray: masks, weights and some grids come from files."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import xarray as xr

from gridshift.api.cell_bounds import grid_variables
from gridshift.api.dataset import DataArray
from gridshift.api.logical_plan import Node
from gridshift.api.source import source
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.weights.grids import Grid
from gridshift.weights.rectilinear import cell_areas


def weighted(variable: Variable, request: Mapping[str, Any], has_others: bool) -> Node:
    """The steps that `request` asks of `variable`. Its node may hold other arrays too."""
    array = DataArray._of({variable.name: variable})
    if request["regions"]:
        regions = array.regions(_variable_in(request["regions"], request), _areas(array, request))
        node = regions.mean()._operand("").node
        return _without_attributes(node) if has_others else node
    target, method = _target(request["regrid"]), request["regrid_method"]
    return array.regrid(target, method, weights=request["regrid_weights"])._operand("").node


def _without_attributes(node: Node) -> Node:
    """The relabellings that end in `node`, without the one that sets one array's `cell_methods`."""
    if "attributes" in node.fields["change"]:
        return node.inputs[0]
    return Node(node.op, node.fields, (_without_attributes(node.inputs[0]), *node.inputs[1:]))


def _opened(location: str) -> xr.Dataset:
    try:
        return xr.open_dataset(location, decode_times=False)
    except (OSError, ValueError, ImportError) as error:
        raise RequestRefused(f"cannot read {location}: {error}") from error


def _target(grid: str | float | None) -> Any:
    """The step `grid`, or the source at it. Only xarray opens one without variables."""
    if not isinstance(grid, str):
        return grid
    try:
        lazy = source(grid)
        return grid_variables(lazy[list(lazy)]) if "lat" not in list(lazy) else _opened(grid)
    except RequestRefused:
        return _opened(grid)


def _variable_in(named: str, request: Mapping[str, Any]) -> DataArray:
    """The variable of `[NAME=]LOCATION`."""
    name, _, location = named.partition("=") if "=" in named.split("/")[0] else ("", "", named)
    dataset = source(location, absent_chunks=request["absent_chunks"])
    if not name and len(dataset) != 1:
        raise RequestRefused(f"{location} has {list(dataset)}\n  Name one, as in NAME={location}.")
    return dataset[name or next(iter(dataset))]


def _areas(array: DataArray, request: Mapping[str, Any]) -> DataArray | xr.DataArray:
    if given := request["region_weights"]:
        return xr.DataArray(1) if given == "none" else _variable_in(given, request)
    if (grid := Grid.find(grid_variables(array))) is None or not grid.is_rectilinear:
        raise RequestRefused(
            "the areas of the source's cells are unknown\n"
            "  Give --region-weights a file that has them, or none."
        )
    return xr.DataArray(cell_areas(grid), dims=[*grid.sizes])
