"""Which results may lie side by side under one name such as `tmax_{year}.nc` (journal 1080)."""

from __future__ import annotations

import base64
import bisect
import hashlib
import json
import tempfile
import zlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import xarray as xr

from gridshift import engine
from gridshift.errors import DestinationInUse
from gridshift.result.store import intermediate_checksums

_DATA_SET_ATTRIBUTES = (
    *("institution_id", "source_id", "experiment_id", "variant_label", "grid_label"),
    *("institute_id", "model_id", "realization", "initialization_method", "physics_version"),
    *("driving_source_id", "driving_experiment_id", "driving_variant_label", "domain_id"),
    *("driving_model_id", "driving_model_ensemble_member", "rcm_version_id"),
    "product_version",
)
"""The global attributes by which CMIP6, CMIP5, CORDEX and ACDD tell data sets apart."""
_DAYS_OF_A_MONTH, _DAYS_OF_A_YEAR = 31, 366

Digests = dict[str, Any]
"""An `InputDigests` of the engine: a digest for each day, of some cells of one variable."""
Period = tuple[int, ...]
"""A year, a month and a day."""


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
    inputs: str = ""
    """Digests of the source's values in the file's own period, by `packed` (journal 3100)."""
    bases: Mapping[str, str] = {}
    """By the name of a computed baseline, a hash of the source's values that it was made of."""

    def continues(self, other: Origin) -> bool:
        """Whether both belong to one series. Two names decide that, whatever the recipes are."""
        if self.series is not None and other.series is not None:
            return self.series == other.series
        if self.series in other.recipes or other.series in self.recipes:
            return True
        # Equal values of the source give an equal baseline, whatever tiles it was stored in.
        proven = dict(self.bases.items() & other.bases.items())
        open_to_doubt = {name: own for name, own in self.baselines.items() if name not in proven}
        return self.has_the_recipe_of(other) and _agree(open_to_doubt, other.baselines)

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


def digests_of(source: str, plan: str, may_sample: bool) -> tuple[list[Digests], dict[str, str]]:
    """The digests of what `plan` reads of `source` along time, and its `Origin.bases`."""
    flags = engine.flags({"digests": True, "sample": may_sample})
    found = engine.call("schema", source, *flags, plan=plan)
    return found["inputs"], found["baselines"]


def packed(inputs: Sequence[Digests]) -> str:
    return base64.b64encode(zlib.compress(json.dumps(inputs).encode())).decode()


def by_file(inputs: Sequence[Digests], periods: Mapping[Path, Period]) -> dict[Path, list[Digests]]:
    """Gives each day of `inputs` to the last of the files that had begun by then."""
    files = sorted(periods, key=periods.__getitem__)
    starts, shares = [periods[file] for file in files], {file: list[Digests]() for file in files}
    sorted_out = [defaultdict[int, list[Any]](list) for _ in inputs]
    for digests, days in zip(inputs, sorted_out, strict=True):
        for day in digests["days"]:
            date = tuple(map(int, day["date"].rsplit("-", 2)))
            days[bisect.bisect(starts, date) - 1].append(day)
    most_of_first_file = max((len(days[0]) for days in sorted_out), default=0)
    for digests, days in zip(inputs, sorted_out, strict=True):
        # Earlier days are of a base period, unless the first file is named by the end of its own.
        earlier = days.pop(-1, [])
        if most_of_first_file <= _DAYS_OF_A_MONTH:
            days[0][:0] = earlier[-_DAYS_OF_A_YEAR:]
        for number, own in days.items():
            shares[files[number]] += [digests | {"days": own}] if own else []
    return shares


def changed_input(
    source: str, plan: str, origins: Mapping[Path, Origin]
) -> tuple[Path, str, str] | None:
    """The first file that was made of values which `source` no longer has, a variable and a day."""
    earlier = [
        (file, digests)
        for file, origin in origins.items()
        if origin.inputs
        for digests in _unpacked(origin.inputs, file)
    ]
    if not earlier:
        return None
    with tempfile.NamedTemporaryFile("w") as listed:
        json.dump([digests for _, digests in earlier], listed)
        listed.flush()
        found = engine.call("schema", source, f"--compare={listed.name}", plan=plan)["changed"]
    return found and (earlier[found[0]][0], found[1], found[2])


def _unpacked(inputs: str, file: Path) -> Any:
    try:
        return json.loads(zlib.decompress(base64.b64decode(inputs)))
    except (ValueError, zlib.error):
        raise DestinationInUse(f"{file} is damaged\n  Remove it, and write it again.") from None


def _agree(first: Mapping[str, str], second: Mapping[str, str]) -> bool:
    return all(first[name] == second[name] for name in first.keys() & second.keys())


def _hash(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:24]
