"""Which results may lie side by side under one name such as `tmax_{year}.nc` (journal 1080)."""

from __future__ import annotations

import hashlib
from collections.abc import Mapping
from typing import NamedTuple

import xarray as xr

from gridshift import engine
from gridshift.result.store import intermediate_checksums


class Origin(NamedTuple):
    """What a file records of the request that wrote it."""

    request: str
    """A hash of the source's name and of the whole plan."""
    recipes: list[str]
    """Hashes of what the plan computes for each period. Each also serves as a series' name."""
    series: str | None
    """The name that the user gave."""
    baselines: Mapping[str, str]
    """Hashes of the values that other periods may use too, by their names (journal 1200)."""

    def continues(self, other: Origin) -> bool:
        """Whether both belong to one series. Two names decide that, whatever the recipes are."""
        if self.series is not None and other.series is not None:
            return self.series == other.series
        if self.series in other.recipes or other.series in self.recipes:
            return True
        return self.has_the_recipe_of(other) and all(
            other.baselines.get(name, values) == values for name, values in self.baselines.items()
        )

    def has_the_recipe_of(self, other: Origin) -> bool:
        return not set(self.recipes).isdisjoint(other.recipes)

    def names(self) -> list[str]:
        """What another request can give as `series` to continue this one."""
        return self.recipes if self.series is None else [self.series, *self.recipes]


UNKNOWN = Origin("", [], "unknown", {})
"""The origin of a file that records none, such as another program's, or one of Gridshift 0.6.0."""


def origin_of(
    source: str, plan: str, result: xr.Dataset, series: str | None, committed: str | None = None
) -> Origin:
    """The origin of `result`, which `plan` makes of `source` as that is now.

    Baselines that the job computes are known only from the store that it has `committed`.
    """
    found = engine.call("schema", source, "--recipes", plan=plan)
    units = sorted((str(name), str(array.attrs.get("units"))) for name, array in result.items())
    recipes, baselines = [_hash(recipe, units) for recipe in found["recipes"]], found["stored"]
    if committed is not None and found["computed"]:
        checksums = intermediate_checksums(committed)
        baselines |= {name: _hash(checksums.get(at)) for name, at in found["computed"].items()}
    return Origin(_hash(source, plan), recipes, series, baselines)


def _hash(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:24]
