"""Keeps values whose units were converted out of a store that has the old units (journal 3000).

Arithmetic drops `units`, so no attribute says that `t - 273.15` does not belong among kelvins. But
the request shows the conversion. The values are never asked: any number can be a correction.
"""

from __future__ import annotations

import itertools
import json
import math
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace

from gridshift.api.logical_plan import Node
from gridshift.errors import RequestRefused
from gridshift.udf.straight_line import TriedCode

_DEGREES = r"(deg(ree)?s?|°|º)?[ _.]*"
_OFFSETS_OF_UNITS: dict[str, list[tuple[float, float | None]]] = {
    _DEGREES + "k(elvins?)?": [(-273.15, None), (-459.67, None)],
    _DEGREES + "c(elsius)?": [(273.15, None), (32, 1.8)],
    _DEGREES + "f(ahrenheit)?": [(459.67, None), (-32, 1 / 1.8)],
}
"""For each scale of temperature, the offsets that convert it to the others, each with any factor
without which it is a correction."""
_FACTORS_OF_UNITS: dict[str, list[float]] = {
    r".*(s(\*\*|\^)?-1|/ ?s)": [3.6, 3600, 10800, 21600, 86400, 3600e3, 86400e3],
    r".*(h(r|our)?(\*\*|\^)?-1|/ ?h(r|our)?)": [24, 1 / 3600],
    r".*(d(ay)?(\*\*|\^)?-1|/ ?d(ay)?)": [1 / 24, 1 / 86400],
    r"j ?m(\*\*|\^)?-2|j/m(\*\*|\^)?2": [1 / 3600, 1 / 86400, 1e-6],
    r"m(\*\*|\^)?2 ?(s(\*\*|\^)?-2|/ ?s(\*\*|\^)?2)": [1 / 9.80665],
    r"pa": [1e-2, 1e-3],
    r"hpa|mb(ar)?|millibars?": [100],
    r"m|met(er|re)s?|m of water equivalent": [100, 1000, 1e-3],
    r"mm": [1e-3],
    r"1|\(0 - 1\)|kg ?kg(\*\*|\^)?-1|kg/kg": [100, 1000],
    r"%|percent": [1e-2],
}
"""For the other usual units, the factors by which they are usually converted."""
_CONSTANT_TOLERANCE = 1e-3
"""People also write 273 or 273.16, and 9.81."""
_MAX_STEPS = 10_000
_MAX_FACTORS = 8
_MAX_CORRECTING_SHARE = 0.5
"""A converted term that is scaled by less than this only corrects another."""
_KEEP_UNITS = frozenset(
    {"positive", "mask", "where", "maximum", "minimum", "fmax", "fmin", "rint", "floor", "ceil"}
    | {"float32", "float64", "mean", "min", "max", "median", "quantile", "first", "last"}
    | {"sum", "ffill", "bfill", "interpolate_na", None}
)


@dataclass(frozen=True)
class Arithmetic:
    """The constants that a request applies to one of its inputs."""

    factors: tuple[float, ...]
    offsets: tuple[float, ...]
    original_units: str = ""
    is_weighted: bool = False
    """Whether it is multiplied by an array, or has one subtracted, and so may be any small part."""
    has_whole_offset: bool = False
    """Whether an offset reaches the result without being weighted or scaled down."""
    has_function: bool = False
    """Whether some constants are a user's function's, which passes on `units` whatever it does."""
    has_stated_units: bool = False

    @classmethod
    def behind(cls, result: Node, history: str) -> set[Arithmetic]:
        """The arithmetic of the last steps to `result`, for each of their inputs.

        A function that the store's `history` names has made its values too, and is not looked into.
        """
        found, seen, pending = set[Arithmetic](), set[object](), [(result, cls((), ()))]
        while pending and len(seen) < _MAX_STEPS:
            node, later = pending.pop()
            if (step := (id(node), later)) in seen:
                continue
            seen.add(step)
            if units := _stated_units(node):
                if later.has_function:
                    found.add(replace(later, original_units=units))
                    continue
                later = replace(later, has_stated_units=True)
            operands = _operands_with_units(node)
            if not later.has_stated_units and (line := _straight_line(node, history)):
                pending.append((node.inputs[0], later._after_function(node, *line)))
            elif not operands or _multiplies_quantities(node):
                found.add(replace(later, original_units=_stored_units(node)))
            else:
                pending += [(operand, later._after(node)) for operand in operands]
        return found

    def _after(self, node: Node) -> Arithmetic:
        function, constant = node.function(), _constant_operand(node)
        if constant and function in ("add", "subtract"):
            offset = constant if function == "add" else -constant
            return self._after_offset(offset)
        if constant and function in ("multiply", "divide"):
            factor = constant if function == "multiply" else 1 / constant
            return replace(self, factors=(factor, *self.factors))
        is_weighting = function in ("multiply", "divide", "subtract") and len(node.inputs) > 1
        return replace(self, is_weighted=self.is_weighted or is_weighting)

    def _after_offset(self, offset: float) -> Arithmetic:
        is_whole = not self.is_weighted and abs(math.prod(self.factors)) >= _MAX_CORRECTING_SHARE
        is_whole &= any(
            _is_close(offset, usual) for own in _OFFSETS_OF_UNITS.values() for usual, _ in own
        )
        offsets = (offset, *self.offsets)
        return replace(self, offsets=offsets, has_whole_offset=self.has_whole_offset or is_whole)

    def _after_function(self, node: Node, factor: float, offset: float) -> Arithmetic:
        after = replace(self, has_function=True)._after_offset(offset)
        if abs(factor) >= _MAX_CORRECTING_SHARE and not _is_close(factor, 1):
            after = after._after_offset(offset / factor)  # It may have been added first.
        # A sum multiplies by the number of its elements.
        return after if node.fields["over"] else replace(after, factors=(factor, *after.factors))

    def converts(self, units: str) -> bool:
        """Whether this holds a usual conversion from `units` to others, and does not undo it."""
        for spellings, conversions in _OFFSETS_OF_UNITS.items():
            # No conversion into a scale is also one out of it, so the original may lack units.
            if _are_spelled(spellings, units, self.original_units or units):
                return any(
                    self._adds(offset) and (factor is None or self._multiplies_by(factor))
                    for offset, factor in conversions
                )
        return any(
            _are_spelled(spellings, units, self.original_units) and self._multiplies_by(factor)
            for spellings, factors in _FACTORS_OF_UNITS.items()
            for factor in factors
        )

    def _adds(self, offset: float) -> bool:
        return sum(_is_close(own, offset) - _is_close(own, -offset) for own in self.offsets) > 0

    def _multiplies_by(self, factor: float) -> bool:
        """Whether some factors in a row make `factor`, and the others do not undo most of it."""
        ends = itertools.combinations(range(len(self.factors[:_MAX_FACTORS]) + 1), 2)
        if not any(_is_close(math.prod(self.factors[start:end]), factor) for start, end in ends):
            return False
        total = abs(math.prod(self.factors))
        return total > math.sqrt(factor) if factor > 1 else total < math.sqrt(factor)


def _is_close(constant: float, usual: float) -> bool:
    return math.isclose(constant, usual, rel_tol=_CONSTANT_TOLERANCE)


def _stored_units(node: Node) -> str:
    described = node.opened.variables[node.fields["variables"][0]] if node.opened else {}
    return str(described.get("units") or "")


def _stated_units(node: Node) -> str:
    change = node.fields.get("change")
    attributes = (change if isinstance(change, dict) else node.fields).get("attributes")
    return str((attributes or {}).get("units") or "")


def _has_units(node: Node) -> bool:
    while operands := _operands_with_units(node):
        node = operands[0]
    return bool(_stored_units(node))


def _straight_line(node: Node, history: str) -> tuple[float, float] | None:
    """The factor and the offset that a user's function applies to its first argument."""
    code = node.fields["code"] if node.op == "function" else None
    if not isinstance(code, TriedCode) or len(node.fields["outputs"]) > 1:
        return None
    is_known = f'"code":{{"name":{json.dumps(code["name"], ensure_ascii=False)}' in history
    return code.straight_line if not is_known and _has_units(node.inputs[0]) else None


def _multiplies_quantities(node: Node) -> bool:
    """Whether `node` is a product or a quotient of arrays that both have units, and so new ones."""
    is_product = node.op == "map" and node.function() in ("multiply", "divide")
    return is_product and sum(map(_has_units, node.value_inputs())) > 1


def _are_spelled(pattern: str, *units: object) -> bool:
    return all(re.fullmatch(pattern, str(own).strip().lower()) for own in units)


def _operands_with_units(node: Node) -> Sequence[Node]:
    """The inputs whose units `node` passes on, but for a constant."""
    if not node.inputs or node.op == "function":
        return ()
    function = node.function()
    operands = node.value_inputs() if node.op == "map" else node.inputs
    if function in ("add", "multiply"):
        return operands
    if function in ("subtract", "divide"):
        is_of_constant = len(operands) == 1 and _constant_operand(node) is None
        return () if is_of_constant else operands[:1]
    return operands[:1] if function in _KEEP_UNITS else ()


def _constant_operand(node: Node) -> float | None:
    """The number that the map `node` combines with its one input, unless it is `number - input`."""
    expr = node.fields["expr"] if node.op == "map" and len(node.inputs) == 1 else [{}]
    constants = [step["constant"] for step in expr if "constant" in step]
    if len(constants) != 1 or constants[0] in ("true", "false"):
        return None
    function, arguments = expr[-1].get("call", ("", [0]))
    is_reflected = function in ("subtract", "divide") and "input" not in expr[arguments[0]]
    return None if is_reflected else float(constants[0])


def check_units(name: str, terms: Collection[Arithmetic], ours: object, theirs: object) -> None:
    """Refuses the variable `name` if its `terms` convert `theirs`, the store's units, and the
    request does not say in `ours` what that gives."""
    if not theirs:
        return
    judged = (term for term in terms if term.has_function or not ours)
    converting = {term for term in judged if term.converts(str(theirs))}
    # Beside a term in the store's units, a small converted one is part of a correction.
    is_whole = any(term.has_whole_offset for term in converting)
    is_alone = all(term in converting or term.original_units != theirs for term in terms)
    if converting and (is_whole or is_alone):
        cause = "is made by a function whose" if ours else "has no units, and its"
        raise RequestRefused(
            f"{name} {cause} arithmetic is that of a conversion from {theirs!r}, "
            "which are its units in the store\n"
            "  Leave the conversion out. If the values do belong there, say so with "
            f"assign_attrs(units={theirs!r})."
        )
