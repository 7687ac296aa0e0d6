"""Compares units as the engine does."""

from __future__ import annotations

import re
from collections.abc import Collection

from gridshift import engine

_SCALED = re.compile(
    r"%|percent|‰|pp[mbt]v?|[mu]?g ?(/ ?kg|kg(\*\*|\^)?-1)|0\.0*1|1\.?0*e-0*[1-9]\d*"
)
"""The usual units of a fraction that is not counted in wholes."""


def mix_scales(units: Collection[str]) -> bool:
    """Whether values are fractions in some `units`, and percent or the like in others.

    Among labels `1` stands for no unit, so `are_different` passes it.
    """
    return "1" in units and any(_SCALED.fullmatch(own.strip().lower()) for own in units)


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
    spelled = engine.call("spell-units", *(f"--units={own}" for own in units))["units"]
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
