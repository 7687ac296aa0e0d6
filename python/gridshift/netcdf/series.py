"""Which results may lie side by side under one name such as `tmax_{year}.nc` (journal 1080)."""

from __future__ import annotations

import datetime
import hashlib
import json
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import xarray as xr

from gridshift import engine
from gridshift.netcdf import labels

_DATA_SET_ATTRIBUTES = (
    *("institution_id", "source_id", "experiment_id", "variant_label", "grid_label"),
    *("institute_id", "model_id", "realization", "initialization_method", "physics_version"),
    *("driving_source_id", "driving_experiment_id", "driving_variant_label", "domain_id"),
    *("driving_model_id", "driving_model_ensemble_member", "rcm_version_id"),
    "product_version",
)
"""The global attributes by which CMIP6, CMIP5, CORDEX and ACDD tell data sets apart."""

Record = dict[str, Any]
"""An `InputRecord` of the engine: the versions of the chunks of some steps of one variable."""
ValuesRead = Literal["none", "newest", "all"]
"""Which values a record has a hash of, beside the versions."""


class Origin(NamedTuple):
    """What a file records of the request that wrote it."""

    request: str
    """A hash of the source's name and of the whole plan."""
    recipes: list[str]
    """Hashes of what the plan computes for each period. Each also serves as a series' name."""
    series: str | None
    """The name that the user gave."""
    facts: Mapping[str, str] = {}
    """What the recipes leave out: which output has each name, and which data set the source is."""
    records: Sequence[Record] | None = None
    """All that the file was computed from (journal 3841). Gridshift 0.8.0 did not record that."""

    def continues(self, other: Origin) -> bool:
        """Whether both belong to one series. Two names decide that, whatever the recipes are."""
        if self.series is not None and other.series is not None:
            return self.series == other.series
        if self.series in other.recipes or other.series in self.recipes:
            return True
        return not set(self.recipes).isdisjoint(other.recipes) and _agree(self.facts, other.facts)

    def names(self) -> list[str]:
        """What another request can give as `series` to continue this one."""
        return self.recipes if self.series is None else [self.series, *self.recipes]


UNKNOWN = Origin("", [], "unknown")
"""The origin of a file that records none, such as another program's, or one of Gridshift 0.6.0."""


def origin_of(source: str, plan: str, result: xr.Dataset, series: str | None) -> Origin:
    """The origin of `result`, which `plan` makes of `source` as that is now, without records."""
    found = engine.ask("schema", source, recipes=True, plan=plan)
    units = sorted((str(name), str(array.attrs.get("units"))) for name, array in result.items())
    recipes = [_hash(recipe, units) for recipe in found["recipes"]]
    outputs = json.loads(plan)["operators"][-1].get("outputs", ())
    facts = {"names": _hash([output.get("name") for output in outputs])} if outputs[1:] else {}
    facts |= {key: str(result.attrs[key]) for key in _DATA_SET_ATTRIBUTES if key in result.attrs}
    for other, attrs in found["others"].items():
        facts |= {
            _hash(other, key): str(attrs[key]) for key in _DATA_SET_ATTRIBUTES if key in attrs
        }
    return Origin(_hash(source, plan), recipes, series, facts)


def records_of(
    source: str, plan: str, parts: Mapping[Path, xr.Dataset], values: ValuesRead
) -> dict[Path, list[Record]]:
    """For each of the `parts` of the result of `plan`, what it depends on in `source` as of now."""

    def period(part: xr.Dataset) -> dict[str, list[str]]:
        dates, rounding = labels.dates_of(part), datetime.timedelta(seconds=1)
        ends = dates.min() - rounding, dates.max() + rounding
        return {"between": [end.isoformat(timespec="seconds") for end in ends]}

    first = next(iter(parts.values()))
    dim = str(labels.time_dim(first))
    periods = [] if labels.dates_of(first) is None else [*map(period, parts.values())]
    found = _ask(source, plan, {"record": {"dim": dim, "periods": periods, "values": values}})
    return dict(zip(parts, found["records"], strict=True))


def changed_records(
    source: str, plan: str, origins: Mapping[Path, Origin]
) -> list[tuple[Path, Record]]:
    """The records of these files whose data `source` is not shown to have any more.

    So are those whose first or last period `plan` would now compute from more steps.
    """
    each = [(file, record) for file, origin in origins.items() for record in origin.records or ()]
    if not each:
        return []
    found = _ask(source, plan, {"compare": [record for _, record in each]})
    return [each[number] for number in found["changed"]]


def _ask(source: str, plan: str, question: Mapping[str, Any]) -> Any:
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(question, file)
        file.flush()
        return engine.call("schema", source, f"--inputs={file.name}", plan=plan)


def _agree(first: Mapping[str, str], second: Mapping[str, str]) -> bool:
    return all(first[name] == second[name] for name in first.keys() & second.keys())


def _hash(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:24]
