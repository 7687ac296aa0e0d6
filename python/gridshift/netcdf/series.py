"""Which results may lie side by side under one name such as `tmax_{year}.nc` (journal 1080)."""

from __future__ import annotations

import hashlib
import json
import tempfile
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import xarray as xr

from gridshift import engine
from gridshift.result.store import intermediate_checksums

_DATA_SET_ATTRIBUTES = (
    *("institution_id", "source_id", "experiment_id", "variant_label", "grid_label"),
    *("institute_id", "model_id", "realization", "initialization_method", "physics_version"),
    *("driving_source_id", "driving_experiment_id", "driving_variant_label", "domain_id"),
    *("driving_model_id", "driving_model_ensemble_member", "rcm_version_id"),
    "product_version",
)
"""The global attributes by which CMIP6, CMIP5, CORDEX and ACDD tell data sets apart."""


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
    facts: Mapping[str, str] = {}
    """What the recipes leave out: which output has each name, and which data set the source is."""
    samples: Mapping[str, list[dict[str, Any]]] = {}
    """A few dated values of each variable that was read (journal 2700)."""

    def continues(self, other: Origin) -> bool:
        """Whether both belong to one series. Two names decide that, whatever the recipes are."""
        if self.series is not None and other.series is not None:
            return self.series == other.series
        if self.series in other.recipes or other.series in self.recipes:
            return True
        return self.has_the_recipe_of(other) and _agree(self.baselines, other.baselines)

    def has_the_recipe_of(self, other: Origin) -> bool:
        return not set(self.recipes).isdisjoint(other.recipes) and _agree(self.facts, other.facts)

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
        for name, sub_shuffles in found["computed"].items():
            baselines[name] = _hash(*map(checksums.get, sub_shuffles))
    outputs = json.loads(plan)["operators"][-1].get("outputs", ())
    facts = {"names": _hash([output.get("name") for output in outputs])} if outputs[1:] else {}
    facts |= {key: str(result.attrs[key]) for key in _DATA_SET_ATTRIBUTES if key in result.attrs}
    for other, attrs in found["others"].items():
        facts |= {
            _hash(other, key): str(attrs[key]) for key in _DATA_SET_ATTRIBUTES if key in attrs
        }
    return Origin(_hash(source, plan), recipes, series, baselines, facts)


def samples_of(source: str, plan: str) -> Any:
    """The `Origin.samples` of what `plan` reads of `source`."""
    return engine.call("schema", source, "--samples", plan=plan)["samples"]


def contradictions(source: str, plan: str, origins: Sequence[Origin]) -> Any:
    """For each origin, a variable and a date for which `source` now has other values, or None."""
    if not any(any(origin.samples.values()) for origin in origins):
        return [None] * len(origins)
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump([origin.samples for origin in origins], file)
        file.flush()
        return engine.call("schema", source, f"--compare={file.name}", plan=plan)["contradicted"]


def _agree(first: Mapping[str, str], second: Mapping[str, str]) -> bool:
    return all(first[name] == second[name] for name in first.keys() & second.keys())


def _hash(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:24]
