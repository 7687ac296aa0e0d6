"""The options of `grid_options` that need xarray: masks, weights and some grids come from files."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any

import xarray as xr

from gridshift.api.cell_bounds import grid_variables
from gridshift.api.dataset import DataArray
from gridshift.api.logical_plan import Node, with_all_inputs
from gridshift.api.source import source
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.weights.grids import Grid
from gridshift.weights.rectilinear import cell_areas


def weighted(variable: Variable, scan: Node, request: Mapping[str, Any], has_others: bool) -> Node:
    """The steps that `request` asks of `variable`, which comes from `scan`, maybe with others."""
    array = DataArray._of({variable.name: variable})
    if request["regions"]:
        request = {**request, "valid_range": scan.fields.get("valid_range") or "error"}
        operands = _variable_in(request["regions"], request), _areas(array, request)
        if any("list" in step.fields.get("by", ()) for step in with_all_inputs([variable.node])):
            _check_have_labels(operands, array)
        node = array.regions(*operands).mean()._operand("").node
        return _without_attributes(node) if has_others else node
    target, method = _target(request["regrid"]), request["regrid_method"]
    array = array if has_others else _on_its_own_grid(array)
    options = {key: request[f"regrid_{key}"] for key in ("weights", "long_steps")}
    return array.regrid(target, method, **options)._operand("").node


def _on_its_own_grid(array: DataArray) -> DataArray:
    """`array` without the grids of other variables, which its `coordinates` list after its own."""
    (part,) = array._describe().parts.values()
    names = part[array.name].encoding.get("coordinates", "").split()
    fields = [name for name in names if name in array.coords and array.coords[name].ndim > 1]
    grid = Grid.find(array.coords.to_dataset().drop_vars(array.coords.keys() - fields[:2]))
    of_others = (
        [name for name in fields[2:] if array.coords[name].dims == grid.lat.dims] if grid else []
    )
    return array.drop_vars(of_others)


def _check_have_labels(operands: Iterable[Any], array: DataArray) -> None:
    """Refuses masks and weights that may follow the source's cells or the selected ones."""
    for operand in (own for own in operands if isinstance(own, DataArray)):  # It is from a file.
        for dim in array.indexes.keys() & {*operand.dims} - operand.indexes.keys():
            if not (
                array.indexes[dim].is_monotonic_increasing
                or array.indexes[dim].is_monotonic_decreasing
            ):
                raise RequestRefused(
                    f"{operand.name} has no labels along {dim}, whose cells --sel has reordered\n"
                    "  Give it the source's coordinates."
                )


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
        own = grid_variables(lazy[list(lazy)])
        return own if Grid.find(own) else _opened(grid)
    except RequestRefused:
        return _opened(grid)


def _variable_in(named: str, request: Mapping[str, Any]) -> DataArray:
    """The variable of `[NAME=]LOCATION`."""
    name, _, location = named.partition("=") if "=" in named.split("/")[0] else ("", "", named)
    dataset = source(location, **{key: request[key] for key in ("absent_chunks", "valid_range")})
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
