"""Elementwise functions of lazy variables and scalars. Each is a map, which the engine inlines."""

from __future__ import annotations

import contextlib
import functools
import json
import math
import re
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.computation import Computation, corner_of
from gridshift.api.logical_plan import Node, with_all_inputs
from gridshift.api.variable import Variable, in_one_source
from gridshift.errors import RequestRefused


def _names(text: str) -> frozenset[str]:
    return frozenset(text.split())


COMPARISONS = _names("greater greater_equal less less_equal equal not_equal")
_PREDICATES = COMPARISONS | _names(
    "isnan isinf isfinite bool logical_and logical_or logical_xor logical_not"
)
_KEEP_BOOLEANS = _names(
    "bitwise_and bitwise_or bitwise_xor invert add multiply absolute maximum minimum fmax fmin "
    "where"
)
_NUMERIC = _names(
    "subtract divide power square negative positive fabs sqrt cbrt hypot exp exp2 expm1 log log2 "
    "log10 log1p sin cos tan arcsin arccos arctan arctan2 sinh cosh tanh arcsinh arccosh arctanh "
    "deg2rad rad2deg mask floor ceil trunc rint sign floor_divide remainder fmod "
    "float32 float64 int8 int16 int32 int64 uint8 uint16 uint32"
)
FUNCTIONS = _PREDICATES | _KEEP_BOOLEANS | _NUMERIC
"""The functions that the engine has: NumPy's ufuncs, `where`, `mask`, and casts by their types."""
_MOVES = _names("select take rechunk lookup relabel")
"""The operators that only move the values of their first input."""
_KEEP_TYPES = _names(
    "min max first last quantile positive multiply absolute maximum minimum fmax fmin where"
)
"""The functions that give the same numbers for booleans as for floats, and keep either type."""
_PASS_VALUES_ON = _names(
    "min max positive negative absolute maximum minimum fmax fmin where mask ffill bfill first last"
)
_KEEP_UNITS = _names(
    "where mask maximum minimum fmax fmin "
    "float32 float64 int8 int16 int32 int64 uint8 uint16 uint32"
)
"""The functions whose results are in the units of their values, if those are one array."""
_SHORT_INTEGERS = _names("int8 uint8 uint16 uint32 uint64")
"""The types that ordinary arithmetic leaves, as a negative difference does."""
_ENDS_IN_A_SUM = re.compile(r": (sum|mean)( (within|over) \w+)?( \([^()]*\))?$")
"""The `cell_methods` of a mean or a sum."""


def call(function: str, operands: Sequence[Any], order: Sequence[int] | None = None) -> Variable:
    """`function` of `operands`, which are variables and scalars.

    Dimensions come in the order of their first appearance, among the operands taken in `order`.
    """
    if function in COMPARISONS:
        operands = _with_equal_ties(operands)
    if function in (COMPARISONS | _NUMERIC | {"add", "multiply"}) - {"float64", "mask"}:
        # A mask promotes as xarray's padding does. A product of booleans needs no promotion.
        stored = {"int64"} if function == "multiply" else {"int8", "int64"}
        operands = [
            call("mask", [own, True]) if stored & _types_with_gaps(own) else own for own in operands
        ]
    places = [
        place for place in order or range(len(operands)) if isinstance(operands[place], Variable)
    ]
    in_source = dict(zip(places, in_one_source([operands[place] for place in places]), strict=True))
    # The engine lays the result out as its first input, so the largest goes first.
    inputs = sorted(places, key=lambda place: -len(in_source[place].dims))
    expr: list[dict[str, Any]] = [{"input": number} for number in range(len(inputs))]
    arguments = [
        inputs.index(place) if place in inputs else _append_scalar(expr, operand)
        for place, operand in enumerate(operands)
    ]
    if function in COMPARISONS and (_may_split_ties(*operands) or _may_split_ties(*operands[::-1])):
        expr.append({"call": ["checked_tie", arguments]})
        arguments = [len(expr) - 1, arguments[1]]
    expr.append({"call": [function, arguments]})

    first, values = in_source[places[0]], operands[1:] if function == "where" else operands
    shown_order = None if inputs == places else [inputs.index(place) for place in places]
    fields = {"expr": expr, "name": first.name, "order": shown_order}
    node = Node("map", fields, tuple(in_source[place].node for place in inputs))
    is_boolean = function in _PREDICATES or (
        function in _KEEP_BOOLEANS and all(map(_is_boolean, values))
    )
    dims = tuple(dict.fromkeys(dim for variable in in_source.values() for dim in variable.dims))
    return Variable(first.source, node, first.name, dims, is_boolean)


def with_units_kept(result: Variable, function: str, operands: Sequence[Any]) -> Variable:
    """The `result` of `call`, with the units and names of an operand whose values it passes on.

    Any number beside that operand must be in its units. Another array need not be (journal 4444).
    """
    values = {"where": operands[1:], "mask": operands[:1]}.get(function, operands)
    if function not in _KEEP_UNITS or sum(isinstance(own, Variable) for own in values) != 1:
        return result
    if any(isinstance(own, xr.DataArray) and "units" in own.attrs for own in values):
        return result  # A number with units of its own counts as another array.
    node, (like,) = result.node, result.node.value_inputs()
    if like.op == "map" and not (
        like.fields.get("keeps_quantity") or like.fields.get("attributes")
    ):
        return result  # It has none to keep.
    fields = {**node.fields, "keeps_quantity": True}
    return replace(result, node=replace(node, fields=fields, inputs=(*node.inputs, like)))


def _append_scalar(expr: list[dict[str, Any]], scalar: Any) -> int:
    """Appends `scalar`, and returns the index of its value. One of NumPy keeps its type."""
    if isinstance(scalar, np.ndarray | xr.DataArray) and scalar.ndim == 0:
        scalar = xr.DataArray(scalar).values[()]  # A masked scalar becomes NaN.
    cast = scalar.dtype.name.replace("uint64", "int64") if isinstance(scalar, np.generic) else None
    if not (cast in FUNCTIONS if cast else isinstance(scalar, bool | int | float)):
        raise RequestRefused(
            f"cannot compute with a {type(scalar).__name__}\n"
            "  An operand must be a number, a lazy array or an xarray object."
        )
    expr.append({"constant": repr(scalar.item() if cast else scalar).lower()})
    if cast:
        expr.append({"call": [cast, [len(expr) - 1]]})
    return len(expr) - 1


def _is_boolean(operand: Any) -> bool:
    return (
        operand.is_boolean
        if isinstance(operand, Variable)
        else isinstance(operand, bool | np.bool_)
    )


def _types_with_gaps(operand: Any) -> set[str | None]:
    """The stored types of the extremes from which `operand` has its type, if xarray pads those.

    It does for an empty period, and for windows. Those are floats there, so two booleans add up to
    2 (journal 667), the root of a byte is not taken in float16, and no integer overflows.
    """
    return {
        _type_if_padded(operand.source, node)
        for node in (_origins_of_type(operand.node) if isinstance(operand, Variable) else ())
        if node.op == "aggregate" and node.fields["grouping"] and node.function() in _KEEP_TYPES
    }


@functools.lru_cache(maxsize=64)
def _type_if_padded(source: str, aggregate: Node) -> str | None:
    """Asks the engine, unless `aggregate` is known to read none of `_SHORT_INTEGERS`."""

    def stored(node: Node) -> Any:
        copied = Variable(source, node.then("map", expr=[{"input": 0}]), "", ())
        objects, _ = Computation({"copied values": copied})._planned()
        return json.loads(objects["copied values/zarr.json"])

    may_be_narrow = any(_SHORT_INTEGERS & _types_of(own) for own in with_all_inputs([aggregate]))
    if may_be_narrow or any(map(_may_make_booleans, _origins_of_type(aggregate))):
        of_sum = {"functions": [{"name": "sum"}], "min_count": None, "quantile_dim": None}
        flags = aggregate.inputs[0].then("map", expr=[{"input": 0}, {"call": ["isnan", [0]]}])
        total = replace(
            aggregate, fields={**aggregate.fields, **of_sum}, inputs=(flags, *aggregate.inputs[1:])
        )
        with contextlib.suppress(RequestRefused):  # The request itself will say why.
            # A sum of booleans has a mask only if it needs one.
            dtype: str = stored(aggregate)["data_type"]
            is_padded = "window" in aggregate.fields["grouping"]
            if "int" in dtype and (is_padded or "_FillValue" in stored(total)["attributes"]):
                return dtype
    return None


def _types_of(node: Node) -> set[str | None]:
    """The types that a scan reads and does not decode to wider ones, or the function of a cast."""
    if not (node.op == "scan" and node.opened):
        return {node.function()}
    return {
        stored["dtype"]
        for stored in (node.opened.variables[name] for name in node.fields["variables"])
        if stored["bytes"] == math.prod(stored["shape"]) * np.dtype(stored["dtype"]).itemsize
    }


def _may_make_booleans(node: Node) -> bool:
    if node.op == "scan" and node.opened:
        return "int8" in _types_of(node)
    is_of_user = node.op in ("scan", "literal", "function", "pick")
    return is_of_user or node.function() in _PREDICATES | _KEEP_BOOLEANS - _KEEP_TYPES


def _origins_of_type(node: Node) -> set[Node]:
    """`node`, and the nodes whose type it would keep if they were booleans."""
    pending, seen = [node], set()
    while pending:
        if (own := pending.pop()) in seen:
            continue
        seen.add(own)
        function = own.function()
        if own.op in _MOVES or (own.op == "aggregate" and function in _KEEP_TYPES):
            pending.append(own.inputs[0])
        elif own.op == "map" and function in _KEEP_TYPES:
            pending += own.value_inputs()
        elif own.op == "concat":
            pending += own.inputs
    return seen


def _with_equal_ties(operands: Sequence[Any]) -> Sequence[Any]:
    """The `operands` of a comparison. Sums that meet a quantile of sums all get NumPy's type.

    The engine's sums of float32 have more bits than xarray's. 0.1 + 0.5 and 0.2 + 0.4 would lie on
    two sides of a quantile that both equal in xarray (journal 562).
    """
    for step in (1, -1):
        sums, limit = operands[::step]
        if not (isinstance(sums, Variable) and isinstance(limit, Variable) and _adds(sums.node)):
            continue
        if quantile := _quantile_of_rounded(limit.node):
            return [replace(sums, node=_rounded(sums.node)), replace(limit, node=quantile)][::step]
    return operands


def _may_split_ties(sums: Any, limit: Any) -> bool:
    """Whether `sums` meet a `limit` of which only the bits are known, as of a stored quantile.

    A stored mean is exempt: xarray's own has a rounding error, so it has no ties (journal 1182).
    """
    if not (isinstance(sums, Variable) and _adds(sums.node)):
        return False
    if isinstance(limit, Variable):
        origins = _value_origins(limit.node)
        stored = (origin for origin in origins if origin.op in ("scan", "literal"))
        methods = (_cell_methods(limit.source, origin) for origin in stored)
        return not all(map(_ENDS_IN_A_SUM.search, methods))
    is_float64 = getattr(limit, "dtype", None) == "float64"
    how = getattr(limit, "attrs", {}).get("cell_methods", "")
    return is_float64 and not _ENDS_IN_A_SUM.search(str(how))


def _cell_methods(source: str, origin: Node) -> str:
    """The `cell_methods` attribute of a scan or a literal."""
    if origin.op == "literal":
        return origin.cell_methods
    (name,) = origin.fields["variables"]
    return str(corner_of(Variable(source, origin, name, ())).attrs.get("cell_methods", ""))


def _quantile_of_rounded(node: Node) -> Node | None:
    """If `node` holds quantiles of sums, the same quantiles of the rounded sums."""

    @functools.cache
    def rewritten(own: Node) -> Node:
        inputs = own.inputs
        if own.function() == "quantile":
            inputs = (_rounded(inputs[0]), *inputs[1:])
        elif own.op in _MOVES:
            inputs = (rewritten(inputs[0]), *inputs[1:])
        elif own.op == "concat" or (own.op == "map" and own.function() in _PASS_VALUES_ON):
            inputs = tuple(map(rewritten, inputs))
        return own if inputs == own.inputs else replace(own, inputs=inputs)

    return None if rewritten(node) is node else rewritten(node)


def _rounded(node: Node) -> Node:
    """`node` in NumPy's type, to which any arithmetic rounds."""
    expr = [{"input": 0}, {"constant": "1"}, {"call": ["multiply", [0, 1]]}]
    return node.then("map", expr=expr) if _adds(node) else node


def _adds(node: Node) -> bool:
    """Whether `node` may pass on sums or means as they are, with all their bits."""
    return any(
        origin.op in ("series", "dot") or origin.function() in ("sum", "mean", "median")
        for origin in _value_origins(node)
    )


def _value_origins(node: Node) -> Iterator[Node]:
    """The nodes whose values reach `node` unchanged, but for their sign."""
    pending, seen = [node], set()
    while pending:
        if (current := pending.pop()) in seen:
            continue
        seen.add(current)
        function = current.function()
        if current.op == "concat":
            pending += current.inputs
        elif current.op not in _MOVES and function not in _PASS_VALUES_ON:
            yield current
        else:
            pending += current.value_inputs() if current.op == "map" else current.inputs[:1]
