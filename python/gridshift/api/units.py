"""Compares the units of labels as the engine does, and finds those of joined values."""

from __future__ import annotations

import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

from gridshift import engine
from gridshift.errors import RequestRefused

UNITS = frozenset({"units", "units_metadata"})
QUANTITY = UNITS | {"long_name", "standard_name"}
"""The attributes that say what values measure. A step that may change that drops them."""


def without(keys: Collection[str], attributes: Mapping[Any, Any]) -> dict[Any, Any]:
    return {key: value for key, value in attributes.items() if key not in keys}


def units_in(attributes: Mapping[Any, Any]) -> str:
    """The units that `attributes` state. None and blanks state nothing, and give empty text."""
    units = attributes.get("units")
    return "" if units is None else str(units).strip()


def have_same_units(parts: Sequence[Mapping[Any, Any]], may_differ: bool = False) -> bool:
    """Whether the attributes of all `parts` state the same units, which their join may then have.

    xarray gives a join the units of the first part, whatever the others are in. Parts that state
    different units are refused, unless they `may_differ`.
    """
    units = {*map(units_in, parts)}
    if len(stated := sorted(units - {""})) > 1 and not may_differ:
        raise RequestRefused(
            f"the parts have different units: {' and '.join(map(repr, stated))}\n"
            "  Convert them, and give them the same with assign_attrs."
        )
    return len(units) == 1


def are_different(units: Collection[str]) -> bool:
    """Whether these `units` differ by more than their spelling."""
    if len({*units}) < 2:
        return False
    if len({*_spelled(units).values()} - {None}) < 2:
        return False
    products = [_factors(own) for own in units]
    names = _spelled({name for factors in products for name, _ in factors})
    first, *others = (
        sorted((names[name] or name, power) for name, power in factors) for factors in products
    )
    return any(other != first for other in others)


def _spelled(units: Collection[str]) -> dict[str, str | None]:
    spelled = engine.ask("spell-units", units=list(units))["units"]
    return dict(zip(units, spelled, strict=True))


def _factors(units: str) -> list[tuple[str, int]]:
    """The names and powers in a product such as `kg/m^2/s`. Any other text is one factor."""
    above, *below = re.sub(r"\*\*|\^|^1(?=/)", "", units).split("/")
    factors = []
    for sign, words in ((1, re.findall(r"[^ *.]+", above)), (-1, below)):
        for word in words:
            if not (match := re.fullmatch(r"([^\W\d]+)(-?\d{1,2})?", word.strip())):
                return [(units, 1)]
            factors.append((match[1], sign * int(match[2] or 1)))
    return factors
