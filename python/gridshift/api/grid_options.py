"""The child process that adds `--regrid` or `--regions` to a plan of the command line.

It reads the options, the `source` and the `plan` as one JSON object, and prints the new plan. If it
refuses them, it prints the reason and exits with status 2.
"""

from __future__ import annotations

import gc
import json
import sys
import warnings
from collections.abc import Mapping, Sequence
from typing import Any

import xarray as xr

from gridshift.api import logical_plan
from gridshift.api.dataset import DataArray
from gridshift.api.logical_plan import Node
from gridshift.api.regridding import grid_variables
from gridshift.api.source import source
from gridshift.api.variable import Variable
from gridshift.engine.command import REFUSED
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.result import in_memory
from gridshift.result.store import planned_objects
from gridshift.weights.grids import Grid
from gridshift.weights.rectilinear import cell_areas


def with_weights(request: Mapping[str, Any]) -> str:
    """The request's plan, with the weights between its selections and its chunks."""
    operators, nodes = request["plan"]["operators"], list[Node]()
    while operators[0]["op"] not in ("rechunk", "aggregate", "write"):
        operator = operators.pop(0)
        inputs = [operator["input"]] if "input" in operator else operator.get("inputs", [])
        nodes.append(_node(operator, [nodes[number] for number in inputs]))
    arrays = _arrays_of(request["source"], nodes[-1])
    # Each operator applies to all arrays of its input, so the steps of one serve them all.
    name = max(arrays, key=lambda name: arrays[name].size)
    dims = tuple(map(str, arrays[name].dims))
    largest = DataArray._of({name: Variable(request["source"], nodes[-1], name, dims)})
    if request["regions"]:
        regions = largest.regions(
            _variable_in(request["regions"], request), _areas(largest, request)
        )
        node = regions.mean()._operand(name).node
        if sum(array.ndim > 1 and set(array.dims) <= set(dims) for array in arrays.values()) > 1:
            node = _without_attributes(node)
    else:
        target, method = _target(request["regrid"]), request["regrid_method"]
        node = largest.regrid(target, method, weights=request["regrid_weights"])._operand(name).node
    *steps, write = operators
    for operator in steps:
        node = _node(operator, [node])
    return logical_plan.to_json([(node, {})], **_node(write, []).fields)


def _node(operator: Mapping[str, Any], inputs: Sequence[Node]) -> Node:
    links = ("op", "input", "inputs", "outputs")
    fields = {key: field for key, field in operator.items() if key not in links}
    return Node(operator["op"], fields, tuple(inputs))


def _without_attributes(node: Node) -> Node:
    """The relabellings that end in `node`, without the one that sets one array's `cell_methods`."""
    if "attributes" in node.fields["change"]:
        return node.inputs[0]
    return Node(node.op, node.fields, (_without_attributes(node.inputs[0]), *node.inputs[1:]))


def _arrays_of(location: str, node: Node) -> dict[str, xr.DataArray]:
    objects, _ = planned_objects(location, logical_plan.to_json([(node, {})], layout="rectilinear"))
    stored = in_memory.opened(objects)[""]
    return {str(name): array for name, array in stored.data_vars.items()}


def _opened(location: str) -> xr.Dataset:
    try:
        return xr.open_dataset(location, decode_times=False)
    except (OSError, ValueError, ImportError) as error:
        raise RequestRefused(f"cannot read {location}: {error}") from error


def _target(grid: str | None) -> Any:
    """The step that `grid` spells, or the source at it. Only xarray opens one without variables."""
    if grid is None or grid.replace(".", "", 1).isdecimal():
        return grid and float(grid)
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


def _areas(array: DataArray, request: Mapping[str, Any]) -> DataArray | xr.DataArray | None:
    if given := request["region_weights"]:
        return None if given == "none" else _variable_in(given, request)
    if (grid := Grid.find(grid_variables(array))) is None or not grid.is_rectilinear:
        raise RequestRefused(
            "the areas of the source's cells are unknown\n"
            "  Give --region-weights a file that has them, or none."
        )
    return cell_areas(grid)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    gc.freeze()  # The job waits for this process, whose exit would walk all imported objects.
    try:
        print(with_weights(json.load(sys.stdin)))
    except GridshiftError as refusal:
        print(refusal)
        sys.exit(REFUSED)
