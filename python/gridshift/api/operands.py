"""Operands from outside a job's own source: xarray's arrays, and those of other sources."""

from __future__ import annotations

import base64
import zlib
from collections.abc import Hashable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.logical_plan import Node
from gridshift.api.origins import Origin
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.result.xarray_compat import Form
from gridshift.stores import Address

LITERAL_NAME = "values"
"""What the engine calls the array of a literal."""
_MAX_ELEMENTS = 1 << 21
_MAX_TEXT_BYTES = 5 << 20
_TYPES = frozenset(
    [*(f"{kind}int{bits}" for kind in ("", "u") for bits in (8, 16, 32, 64)), "bool"]
) | {"float16", "float32", "float64"}


def literal(array: xr.DataArray) -> Variable:
    """`array` as a variable that belongs to no source. The plan holds its values and its labels."""
    described = f"the xarray operand {array.name!r}" if array.name else "an xarray operand"
    too_large = RequestRefused(
        f"{described} is too large to be sent with the request\n"
        "  Store it with to_zarr, and read that with gridshift.source."
    )
    if array.size > _MAX_ELEMENTS:
        raise too_large
    if array.dtype.name not in _TYPES or not array.size:
        raise RequestRefused(f"{described} must hold numbers, not {array.size} of {array.dtype}")
    for dim in array.indexes.keys() & set(array.dims):
        check_are_plain(dim, array.coords.variables[dim])
    # Beside another array, an operand's own chunks do not count.
    origin = replace(Origin.of(array), chunks={})
    values = _numbers(array.values, {})
    if len(values["numbers"]["data"]) > _MAX_TEXT_BYTES:
        raise too_large
    dims = tuple(map(str, array.dims))
    labels = {dim: _labels(array[dim].variable) for dim in dims if dim in array.coords}
    fields = {"dims": dims, "shape": array.shape, "values": values, "coordinates": labels}
    how, is_finite = str(array.attrs.get("cell_methods", "")), not np.isinf(array.values).any()
    node = Node("literal", fields, cell_methods=how, is_finite=is_finite)
    return Variable("", origin.noted_on(node), LITERAL_NAME, Form(dims), array.dtype == bool)


def scalar(array: xr.DataArray) -> Variable:
    """`array`, which has no dimensions, as a variable. A literal has one, which a map drops."""
    one = literal(xr.DataArray(array.values[None], dims="scalar", name=array.name))
    attributes = {key: it for key, it in array.attrs.items() if isinstance(it, str)}
    fields = {"expr": [{"input": 0}], "drop": [["scalar"]], "attributes": attributes or None}
    return replace(one, node=Node("map", fields, (one.node,)), form=Form(()))


def labels_of(coordinate: xr.DataArray) -> Node:
    """A literal that has only the labels of `coordinate`, which are those of its one dimension."""
    zeros = xr.DataArray(np.zeros(coordinate.shape, bool), dims=coordinate.dims)
    return literal(zeros.assign_coords({coordinate.dims[0]: coordinate.variable})).node


def check_are_plain(name: Hashable, coordinate: xr.Variable) -> None:
    """Refuses the labels that only pandas has: dates with a time zone, tuples and intervals."""
    if getattr(coordinate.dtype, "tz", None):
        raise RequestRefused(
            f"the labels of {name} have a time zone\n"
            "  Remove it with the index's tz_convert(None) for UTC, or tz_localize(None)."
        )
    first = coordinate.values.flat[0] if coordinate.dtype.kind == "O" and coordinate.size else None
    if isinstance(first, tuple):
        raise RequestRefused(f"{name} is stacked\n  Use unstack or reset_index first.")
    if hasattr(first, "closed_left"):
        raise RequestRefused(f"the labels of {name} are intervals\n  Assign their middles first.")


def check_labels_are_alike(coordinate: xr.Variable) -> None:
    """Refuses labels that cannot be stored together, as joining two calendars gives."""
    if coordinate.dtype.hasobject and len({type(label) for label in coordinate.values.flat}) > 1:
        raise RequestRefused(
            f"the labels of {coordinate.dims[0]} are of several calendars or types\n"
            "  Put the variables in the groups of a DataTree."
        )


def _labels(coordinate: xr.Variable) -> dict[str, Any]:
    """Labels as the engine would find them in a source."""
    values = coordinate.values
    if all(isinstance(label, str | bytes) for label in values.flat):
        return {"text": [it.decode() if isinstance(it, bytes) else str(it) for it in values]}
    check_labels_are_alike(coordinate)
    attributes = {key: it for key, it in coordinate.attrs.items() if isinstance(it, str)}
    encoded = xr.Variable(coordinate.dims, values)
    if values.dtype.kind == "m" and "units" in coordinate.encoding:
        # The engine knows durations only as the numbers that are stored.
        encoded.encoding["units"] = coordinate.encoding["units"]
        encoded = xr.coders.CFTimedeltaCoder().encode(encoded)
    encoded = xr.coders.CFDatetimeCoder().encode(encoded)
    if encoded.dtype.name not in _TYPES:
        raise RequestRefused(
            f"cannot use the labels of {coordinate.dims[0]}, which are of type {values.dtype}\n"
            "  Labels must be numbers, dates or text."
        )
    return _numbers(encoded.values, attributes | encoded.attrs)


def _numbers(values: np.ndarray, attributes: dict[str, Any]) -> dict[str, Any]:
    if values.dtype == bool:
        values, attributes = values.astype("int8"), attributes | {"dtype": "bool"}
    little_endian = np.ascontiguousarray(values, values.dtype.newbyteorder("<"))
    shuffled = little_endian.reshape(-1, 1).view("uint8").T.tobytes()
    data = base64.b64encode(zlib.compress(shuffled)).decode()
    return {"numbers": {"dtype": values.dtype.name, "data": data, "attributes": attributes}}


def in_one_source(variables: Sequence[Variable]) -> list[Variable]:
    """The same variables, for a job whose own source is the first that any of them has."""
    source = next((variable.source for variable in variables if variable.source), "")
    source = Address.of(source, [variable.source for variable in variables])
    return [
        replace(own, source=source) if own.source == source else _in_source(own, source)
        for own in variables
    ]


def _in_source(variable: Variable, source: str) -> Variable:
    rewritten: dict[Node, Node] = {}

    def rewrite(node: Node) -> Node:
        if node not in rewritten:
            fields = node.fields
            if node.op == "scan":
                own = fields.get("source") or variable.source
                fields = {**fields, "source": None if own == source else own}
            rewritten[node] = replace(node, fields=fields, inputs=tuple(map(rewrite, node.inputs)))
        return rewritten[node]

    return replace(variable, source=source, node=rewrite(variable.node))
