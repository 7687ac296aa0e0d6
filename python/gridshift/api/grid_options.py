"""The child process that adds `--regrid` or `--regions` to a plan of the command line.

It reads the options, the `source` and the `plan` as one JSON object, and prints the new plan. If it
refuses them, it prints the reason and exits with status 2.

The job waits for it, so plain regridding imports neither xarray nor zarr (journal 2021).
"""

from __future__ import annotations

import base64
import gc
import json
import math
import sys
import warnings
from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from gridshift import engine, stores
from gridshift.api import logical_plan, sparse
from gridshift.api.logical_plan import Node
from gridshift.api.operands import holding
from gridshift.api.variable import Variable
from gridshift.coordinate_chunks import coordinate_numbers
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.plain import AnyVariable, PlainDataset, PlainVariable
from gridshift.weights.grids import Grid
from gridshift.weights.rectilinear import regridding

_CODING = {"scale_factor", "add_offset", "missing_value", "_Unsigned", "dtype"}
"""The attributes with which only xarray knows a coordinate's values."""


class _Schema:
    """The metadata and the coordinates that the planner gives the arrays of a node."""

    def __init__(self, source: str, node: Node) -> None:
        plan = logical_plan.to_json([(node, {})], layout="rectilinear")
        reply = engine.call("schema", source, plan=plan)
        self._objects, (self.digests,) = reply["objects"], reply["label_digests"]
        root = json.loads(base64.b64decode(self._objects["zarr.json"]))
        self._nodes: dict[str, Any] = root["consolidated_metadata"]["metadata"]
        self.sizes = {
            name: dict(zip(node.get("dimension_names", ()), node["shape"], strict=True))
            for name, node in self._nodes.items()
            if node["node_type"] == "array" and self._chunk(name) is None
        }
        """The dimensions of each array that a job would write."""

    def grid_variables(self, arrays: Iterable[str]) -> PlainDataset | None:
        """The coordinates of `arrays`, and all bounds. None if any has to be decoded."""
        coords = {name for array in arrays for name in self._coordinates_of(array)}
        others = {name for array in self.sizes for name in self._coordinates_of(array)} - coords
        variables: dict[Hashable, AnyVariable] = {}
        for name in (name for name in self._nodes if name not in {*self.sizes, *others}):
            if (variable := self._variable(name)) is None:
                return None
            variables[name] = variable
        return PlainDataset(variables, [name for name in variables if name in coords])

    def _coordinates_of(self, array: str) -> list[str]:
        return [
            *self.sizes[array],
            *self._nodes[array].get("attributes", {}).get("coordinates", "").split(),
        ]

    def _chunk(self, name: str) -> bytes | None:
        """The first chunk of a coordinate, which is written with the metadata."""
        text = self._objects.get(f"{name}/c{'.0' * len(self._nodes[name]['shape'])}")
        return text and base64.b64decode(text)

    def _variable(self, name: str) -> PlainVariable | None:
        node = self._nodes[name]
        attrs, dtype = dict(node.get("attributes", {})), str(node.get("data_type"))
        if attrs.keys() & _CODING or not dtype.startswith(("int", "uint", "float")):
            return None
        values = coordinate_numbers(
            node, lambda key: base64.b64decode(self._objects[f"{name}/{key}"])
        )
        if (fill := attrs.pop("_FillValue", None)) is not None and (
            not isinstance(fill, str) or (values == np.frombuffer(base64.b64decode(fill))).any()
        ):
            return None
        attrs.pop("coordinates", None)
        return PlainVariable(tuple(node.get("dimension_names", ())), values, attrs)


def with_weights(request: Mapping[str, Any]) -> str:
    """The request's plan, with the weights between its selections and its chunks."""
    if request["regrid"] and request["regrid"].replace(".", "", 1).isdecimal():
        request = {**request, "regrid": float(request["regrid"])}
    operators, nodes = request["plan"]["operators"], list[Node]()
    while operators[0]["op"] not in ("rechunk", "aggregate", "write"):
        operator = operators.pop(0)
        inputs = [operator["input"]] if "input" in operator else operator.get("inputs", [])
        nodes.append(_node(operator, [nodes[number] for number in inputs]))
    node = _weighted(nodes, request)
    *steps, write = operators
    for operator in steps:
        node = _node(operator, [node])
    return logical_plan.to_json([(node, {})], **_node(write, []).fields)


def _weighted(nodes: Sequence[Node], request: Mapping[str, Any]) -> Node:
    """The arrays of the last of `nodes`, with the weights for the largest that has the grid.

    Each operator applies to all arrays of its input, so the steps of one serve them all.
    """
    schema = _Schema(request["source"], nodes[-1])
    names = sorted(schema.sizes, key=lambda name: -math.prod(schema.sizes[name].values()))
    for name in names:
        # Only given weights do without latitudes.
        if not (request["regrid_weights"] or request["region_weights"]) and name != names[-1]:
            own = schema.grid_variables([name])
            if own is not None and Grid.find(own) is None:
                continue
        variable = Variable(request["source"], nodes[-1], name, tuple(schema.sizes[name]))
        if (node := _regridded(variable, schema, request)) is None:
            from gridshift.api.grid_files import weighted

            node = weighted(variable, nodes[0], request, has_others=len(schema.sizes) > 1)
        steps = logical_plan.with_all_inputs([node])
        if matrices := [matrix for step in steps for matrix in step.fields.get("matrices", ())]:
            old, new = ({dim for own in matrices for dim, _ in own[end]} for end in ("from", "to"))
            for other, dims in schema.sizes.items():
                if old.isdisjoint(dims) and (clashing := sorted(new & {*dims})):
                    raise RequestRefused(
                        f"{other} is not on the grid of {name}, and has other labels along "
                        f"{clashing[0]} than the result\n  Name those of one grid with --var."
                    )
            return node
    raise RequestRefused("none of the variables lies on the grid\n  Name one with --var.")


def _node(operator: Mapping[str, Any], inputs: Sequence[Node]) -> Node:
    links = ("op", "input", "inputs", "outputs")
    fields = {key: field for key, field in operator.items() if key not in links}
    return Node(operator["op"], fields, tuple(inputs))


def _regridded(variable: Variable, schema: _Schema, request: Mapping[str, Any]) -> Node | None:
    """The steps of `regrid`. None if the request needs xarray."""
    if request["regrid"] is None or request["regrid_weights"]:
        return None
    own, target = schema.grid_variables([variable.name]), _target(request["regrid"])
    if own is None or target is None:
        return None
    method = request["regrid_method"] or "conservative"
    grid = Grid.of(own, "the array")
    matrices = regridding(method, grid, target, request["regrid_long_steps"])
    variable = variable.pinned(schema.digests, grid.sizes, [grid.lat_name, grid.lon_name])
    variable = sparse.regridded(variable, own, matrices)
    bounds = target.stored_bounds()
    for name, labels in target.coordinates({*own.variables, *schema.sizes, *variable.dims}).items():
        holder = holding(str(name), labels, bounds.get(name))
        variable = variable.with_coordinates([str(name)], of=holder)
    return variable.node


def _target(grid: str | float) -> Grid | None:
    """The global grid of that step, or the grid of the source's variables if it has any."""
    if not isinstance(grid, str):
        return Grid.regular(grid)
    try:
        address = stores.of_source(grid)
        described = engine.call("describe", address, "--no-dates")
        if described["warnings"] or described["left_out"]:  # `source` reports those.
            return None
        schema = _Schema(address, Node("scan", {"variables": list(described["variables"])}))
    except RequestRefused:
        return None
    variables = schema.grid_variables(schema.sizes)
    return variables and Grid.find(variables)


def _show_warning(message: Warning | str, *_: Any, **__: Any) -> None:
    """Prints as the command does, which passes this process's standard error on."""
    print(f"warning: {message}", file=sys.stderr)


def main() -> None:
    warnings.simplefilter("ignore")
    warnings.filterwarnings("default", category=UserWarning, module=r"gridshift\.|__main__")
    warnings.showwarning = _show_warning
    try:
        print(with_weights(json.load(sys.stdin)))
    except GridshiftError as refusal:
        print(refusal)
        sys.exit(engine.REFUSED)
    finally:
        gc.freeze()  # The exit would walk all imported objects.
