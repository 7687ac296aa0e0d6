"""Keeps values whose units were converted out of a store that has the old units (journal 3000).

Arithmetic drops `units`, so no attribute says that `t - 273.15` does not belong among kelvins. But
the request shows the conversion. The values are never asked: any number can be a correction.
"""

from __future__ import annotations

import math
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from gridshift.api.logical_plan import Node
from gridshift.errors import RequestRefused

_DEGREES = r"(deg(ree)?s?|°|º)?[ _.]*"
_OFFSETS_OF_UNITS: dict[str, list[tuple[float, float]]] = {
    _DEGREES + "k(elvins?)?": [(1, -273.15), (1.8, -459.67)],
    _DEGREES + "c(elsius)?": [(1, 273.15), (1.8, 32)],
    _DEGREES + "f(ahrenheit)?": [(1 / 1.8, -32 / 1.8), (1 / 1.8, 459.67 / 1.8)],
}
"""For each scale of temperature, the factors and offsets that convert it to the others."""
_FACTORS_OF_UNITS: dict[str, list[float]] = {
    r".*(s(\*\*|\^)?-1|/ ?s)": [3.6, 3600, 86400, 3600e3, 86400e3],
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
_KEEP_UNITS = frozenset(
    {"positive", "mask", "where", "maximum", "minimum", "fmax", "fmin", "rint", "floor", "ceil"}
    | {"float32", "float64", "mean", "min", "max", "median", "quantile", "first", "last"}
    | {"sum", "ffill", "bfill", "interpolate_na", None}
)


@dataclass(frozen=True)
class Arithmetic:
    """Values that are `scale * original + offset`."""

    scale: float
    offset: float
    original_units: str

    @classmethod
    def behind(cls, result: Node) -> set[Arithmetic]:
        """For each input of the last steps to `result`, the constants that they apply to it."""
        found, seen, pending = set[Arithmetic](), set[object](), [(result, 1.0, 0.0)]
        while pending and len(seen) < _MAX_STEPS:
            node, scale, offset = pending.pop()
            if (step := (id(node), scale, offset)) in seen:
                continue
            seen.add(step)
            if not (operands := _operands_with_units(node)):
                described = (
                    node.opened.variables[node.fields["variables"][0]] if node.opened else {}
                )
                found.add(cls(scale, offset, str(described.get("units") or "")))
                continue
            function, constant = node.function(), _constant_operand(node)
            if function in ("add", "subtract") and constant is not None:
                offset += scale * constant * (1 if function == "add" else -1)
            elif function in ("multiply", "divide") and constant:
                scale *= constant if function == "multiply" else 1 / constant
            pending += [(operand, scale, offset) for operand in operands]
        return found

    def converts(self, units: str) -> bool:
        """Whether this is a usual conversion from `units` to others."""
        for spellings, conversions in _OFFSETS_OF_UNITS.items():
            # No conversion into a scale is also one out of it, so the original may lack units.
            if _are_spelled(spellings, units, self.original_units or units):
                return any(self._is(scale, offset) for scale, offset in conversions)
        return any(
            _are_spelled(spellings, units, self.original_units) and self._is(factor, 0)
            for spellings, factors in _FACTORS_OF_UNITS.items()
            for factor in factors
        )

    def _is(self, scale: float, offset: float) -> bool:
        # Nothing else has the offset of absolute zero, whatever the factor of a mean may be.
        pairs = [(self.offset, offset), *[(self.scale, scale)] * (abs(offset) < 200)]
        return all(math.isclose(*pair, rel_tol=_CONSTANT_TOLERANCE) for pair in pairs)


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
    if ours or not theirs:
        return
    converting = {term for term in terms if term.converts(str(theirs))}
    # Beside a term in the store's units, a converted one is part of a correction.
    if converting and all(term in converting or term.original_units != theirs for term in terms):
        raise RequestRefused(
            f"{name} has no units, and its arithmetic is that of a conversion from {theirs!r}, "
            "which are its units in the store\n"
            "  Leave the conversion out. If the values do belong there, say so with "
            f"assign_attrs(units={theirs!r})."
        )
