"""Compares units as the engine does."""

from __future__ import annotations

from collections.abc import Collection

from gridshift import engine


def are_different(units: Collection[str]) -> bool:
    """Whether these `units` differ by more than their spelling."""
    if len({*units}) < 2:
        return False
    spelled = engine.call("spell-units", *(f"--units={own}" for own in units))["units"]
    return len({*spelled} - {None}) > 1
