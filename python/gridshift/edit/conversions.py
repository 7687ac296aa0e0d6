"""Keeps values whose units were converted apart from those that were not (journal 2604).

Arithmetic drops `units`, so nothing says that `t - 273.15` does not belong among kelvins. But the
request shows the conversion, and the store's values show which side of it they are on.
"""

from __future__ import annotations

import contextlib
import math
from dataclasses import dataclass

import numpy as np
from zarr.abc.store import Store

from gridshift.api.logical_plan import Node
from gridshift.edit.opened import Opened
from gridshift.errors import RequestRefused

_ZERO_CELSIUS_K = 273.15
_TEMPERATURE_OFFSETS = (_ZERO_CELSIUS_K, 459.67, 32)
"""Only the scales of temperature have different origins. Any other offset is a correction."""
_MAX_CORRECTING_FACTOR = 3
_KEEP_UNITS = frozenset(
    {"positive", "mask", "where", "maximum", "minimum", "fmax", "fmin", "rint", "floor", "ceil"}
    | {"float32", "float64", "mean", "min", "max", "median", "quantile", "first", "last"}
    | {"ffill", "bfill", None}
)


@dataclass(frozen=True)
class Conversion:
    """Values that are `scale * original + offset`."""

    scale: float
    offset: float
    is_of_temperature: bool
    original_units: str | None

    @classmethod
    def behind(cls, node: Node) -> Conversion | None:
        """The conversion of units among the last steps to `node`, if there is one."""
        scale, offset, is_of_temperature = 1.0, 0.0, False
        while node.inputs and node.op != "function":
            function, constant = node.function(), _constant_operand(node)
            if function in ("add", "subtract") and constant is not None:
                offset += scale * constant * (1 if function == "add" else -1)
                is_of_temperature |= any(np.isclose(abs(constant), _TEMPERATURE_OFFSETS, 1e-3))
            elif function in ("multiply", "divide") and constant:
                scale *= constant if function == "multiply" else 1 / constant
            elif function not in _KEEP_UNITS and function != "sum":
                break
            if not (values := node.value_inputs() if node.op == "map" else node.inputs):
                break
            node = values[0]
        if not (math.isfinite(scale + offset) and scale):
            return None
        if not is_of_temperature and abs(math.log(abs(scale), _MAX_CORRECTING_FACTOR)) <= 1:
            return None
        described = node.opened.variables[node.fields["variables"][0]] if node.opened else {}
        return cls(scale, offset, is_of_temperature, described.get("units"))

    def is_closer_undone(self, new: np.ndarray, old: np.ndarray) -> bool:
        """Whether the `new` values would be more like the `old` ones without this conversion."""
        undone = (new - self.offset) / self.scale
        if self.is_of_temperature:
            done_at, undone_at, old_at = (own.mean() for own in (new, undone, old))
        else:
            done_at, undone_at, old_at = (np.log(abs(own).max()) for own in (new, undone, old))
        return bool(abs(undone_at - old_at) < abs(done_at - old_at))


def _constant_operand(node: Node) -> float | None:
    """The number that the map `node` combines with its one input, unless it is `number - input`."""
    expr = node.fields["expr"] if node.op == "map" and len(node.inputs) == 1 else [{}]
    constants = [step["constant"] for step in expr if "constant" in step]
    if len(constants) != 1 or constants[0] in ("true", "false"):
        return None
    function, arguments = expr[-1].get("call", ("", [0]))
    is_reflected = function in ("subtract", "divide") and "input" not in expr[arguments[0]]
    return None if is_reflected else float(constants[0])


def check_units(
    name: str, conversion: Conversion | None, new: Opened, old: Opened, base: Store
) -> None:
    """Refuses the computed variable `name` if only it, or only the store's, has been converted.

    The values of `old` are read from its `base`, so that the edit does not depend on their chunks.
    """
    ours, theirs = (side.stored[name].attrs.get("units") for side in (new, old))
    is_relabelled = bool(theirs and conversion and conversion.original_units == theirs)
    if ours == "K" and not theirs:
        conversion = Conversion(1, _ZERO_CELSIUS_K, True, None)
    elif ours or not conversion or not (conversion.is_of_temperature or is_relabelled):
        return
    given, stored = _numbers(new.sample(name, is_decoded=True)), np.empty(0)
    with contextlib.suppress(Exception):  # The edit may be the one that mends a damaged chunk.
        stored = _numbers(Opened.any_store(base).sample(name, is_decoded=True))
    if given.size and (
        conversion.is_closer_undone(given, stored) if stored.size else is_relabelled
    ):
        held = f"values around {np.median(stored):.4g}" if stored.size else f"the units {theirs!r}"
        raise RequestRefused(
            f"{name} seems to have other units than in the store: it has values around "
            f"{np.median(given):.4g}, and the store has {held}\n"
            "  Convert it as the store's values were. If both mean the same, give both the same "
            "units, as with assign_attrs."
        )


def _numbers(values: np.ndarray) -> np.ndarray:
    """Those of `values` that tell their units."""
    numbers = values.astype("float64") if values.dtype.kind in "iuf" else np.empty(0)
    return np.asarray(numbers[np.isfinite(numbers) & (numbers != 0)])
