"""Values whose attributes say how to decode them, as `missing_value` does (journal 2358).

As in xarray, such attributes change nothing until the values are stored. The engine ignores them,
so they are followed through the graph here. To store the values, they are decoded, and the
attributes become their encoding.
"""

from __future__ import annotations

import functools
from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from gridshift.api.label_notes import PACKED
from gridshift.api.logical_plan import Node, with_all_inputs
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused

_PACKING = ("scale_factor", "add_offset", "_Unsigned")
_MASKS = ("_FillValue", "missing_value")
_NEUTRAL = {"scale_factor": ("1", "1.0"), "add_offset": ("0", "0.0")}
_KEEP_SCALE = {
    *("positive", "where", "mask", "float32", "float64", "int16", "int32", "int64"),
    *("min", "max", "first", "last", "mean", "median", "quantile"),
    *("ffill", "bfill", "interpolate_na"),
}
"""The functions whose results are decoded as their arguments are."""
_KEEP_ONLY_UNITS = {"sum", "std", "var", "cumsum", "grouped_cumsum", "function"}
_LOST = "lost"
"""In place of the attributes: the values have the units of packed ones, but not their scale."""


def coding_in(attributes: Mapping[Any, Any]) -> dict[str, Any]:
    """Those of `attributes` by which a reader would change values. A mask of NaN changes none."""
    given = {key: attributes[key] for key in (*_PACKING, *_MASKS) if key in attributes}
    return {
        key: value
        for key, value in given.items()
        if str(value).lower() not in ("none", "nan", *_NEUTRAL.get(key, ()))
    }


def coding_of(node: Node) -> dict[str, Any]:
    """The attributes that say how to decode the values of `node`."""
    return coding_in(_followed(node))


def coding_to_store(name: str, node: Node) -> dict[str, Any]:
    """Like `coding_of`, but refuses values that a reader would take for unpacked ones."""
    if _LOST in _followed(node):
        raise RequestRefused(
            f"{name} is computed from packed numbers, and no scale_factor or add_offset fits it\n"
            "  Open the data with mask_and_scale=True, or unpack it first."
        )
    return coding_of(node)


def packed_labels(node: Node) -> set[str]:
    """The coordinates that an xarray object has brought to `node` without unpacking them."""
    notes = (pair for earlier in with_all_inputs([node]) for pair in earlier.label_notes.items())
    return {name for name, note in notes if note == PACKED}


def _followed(node: Node) -> Mapping[str, Any]:
    @functools.cache
    def of(current: Node) -> Mapping[str, Any]:
        inputs = current.value_inputs() if current.op == "map" else current.inputs[:1]
        before = next(filter(None, map(of, inputs)), {})
        function = current.function() or current.fields.get("statistic")
        if current.op in ("function", "dot"):
            function = current.op
        if current.fields.get("change") == "drop_attributes" or _is_described_anew(current):
            before = {}
        elif function and function not in _KEEP_SCALE:
            before = _lost(before) if function in _KEEP_ONLY_UNITS else {}
        if current.fields.get("keeps_quantity") and not before:
            before = _lost(of(current.inputs[-1]))
        given = _given(current)
        return {**(coding_in(before) if given.keys() & _PACKING else before), **given}

    return of(node) if any(map(_given, with_all_inputs([node]))) else {}


def _lost(coding: Mapping[str, Any]) -> Mapping[str, Any]:
    return {_LOST: True} if _LOST in coding or coding_in(coding).keys() & _PACKING else {}


def _is_described_anew(node: Node) -> bool:
    """Whether `node` is a result of a user's function that has attributes of its own."""
    return node.op == "pick" and _attributes(node) is not None


def _given(node: Node) -> dict[str, Any]:
    """What `node` says of decoding. A `scale_factor` of 1 counts, since it undoes another."""
    attributes = _attributes(node) or {}
    return {key: attributes[key] for key in (*_PACKING, *_MASKS) if key in attributes}


def _attributes(node: Node) -> Any:
    """The attributes that `node` itself gives its values."""
    fields = node.fields
    if node.op == "pick":
        fields = node.inputs[0].fields["outputs"][fields["index"]]
    elif isinstance(fields.get("change"), dict):
        fields = fields["change"]
    return fields.get("attributes")


def decoded(
    variable: Variable, coding: Mapping[str, Any], dtype: np.dtype
) -> tuple[Variable, dict[str, Any]]:
    """What the `dtype`s of `variable` mean by `coding`, and the encoding that stores them so."""
    expr: list[dict[str, Any]] = [{"input": 0}]

    def step(function: str, *earlier: int, number: Any = None) -> int:
        if number is not None:
            expr.append({"constant": repr(number)})
            earlier += (len(expr) - 1,)
        expr.append({"call": [function, earlier]})
        return len(expr) - 1

    numbers = {key: _numbers(key, coding[key]) for key in coding if key != "_Unsigned"}
    masks = {key: numbers.pop(key) for key in _MASKS if key in numbers}
    values = 0 if dtype.kind == "f" and not numbers else step("float64", 0)
    fills = [number for listed in masks.values() for number in listed]
    for fill in fills:
        values = step("mask", values, step("not_equal", values, number=fill))
    if (dtype.kind, coding.get("_Unsigned")) in (("i", "true"), ("u", "false")):
        dtype = np.dtype(f"{'u' if dtype.kind == 'i' else 'i'}{dtype.itemsize}")
        least, count = float(np.iinfo(dtype).min), 256.0**dtype.itemsize
        values = step("remainder", step("subtract", values, number=least), number=count)
        values = step("add", values, number=least)
        fills = [(fill - least) % count + least for fill in fills]
    for key, function in (("scale_factor", "multiply"), ("add_offset", "add")):
        values = step(function, values, number=numbers[key][0]) if key in numbers else values
    encoding = {key: listed[0] for key, listed in numbers.items()} | {
        key: fills[0] for key in masks
    }
    result = replace(variable, node=variable.node.then("map", expr=expr)).with_quantity(variable)
    return result, {} if numbers and dtype.kind == "f" else {"dtype": dtype, **encoding}


def _numbers(key: str, value: Any) -> list[float]:
    try:
        first, *others = np.asarray(value, float).ravel().tolist()
    except (TypeError, ValueError):
        raise RequestRefused(f"the attribute {key} must be a number, not {value!r}") from None
    return [first, *others]
