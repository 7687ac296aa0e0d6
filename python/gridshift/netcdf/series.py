"""Which results may lie side by side under one name such as `tmax_{year}.nc` (journal 1080)."""

from __future__ import annotations

import hashlib
from typing import NamedTuple

import xarray as xr

from gridshift import engine


class Origin(NamedTuple):
    """What a file records of the request that wrote it."""

    request: str
    """A hash of the source's name and of the whole plan."""
    recipes: list[str]
    """Hashes of what the plan computes for each period. Each also serves as a series' name."""
    series: str | None
    """The name that the user gave."""

    def continues(self, other: Origin) -> bool:
        """Whether both belong to one series. Two names decide that, whatever the recipes are."""
        if self.series is not None and other.series is not None:
            return self.series == other.series
        return not set(self.names()).isdisjoint(other.names())

    def names(self) -> list[str]:
        """What another request can give as `series` to continue this one."""
        return self.recipes if self.series is None else [self.series, *self.recipes]


UNKNOWN = Origin("", [], "unknown")
"""The origin of a file that records none, such as another program's, or one of Gridshift 0.6.0."""


def origin_of(source: str, plan: str, result: xr.Dataset, series: str | None) -> Origin:
    """The origin of `result`, which `plan` makes of `source` as that is now."""
    recipes = engine.call("schema", source, "--recipes", plan=plan)["recipes"]
    units = sorted((str(name), str(array.attrs.get("units"))) for name, array in result.items())
    return Origin(_hash(source, plan), [_hash(recipe, units) for recipe in recipes], series)


def _hash(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:24]
