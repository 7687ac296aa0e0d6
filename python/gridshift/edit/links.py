"""The CF attributes by which one array of a store describes another."""

from __future__ import annotations

from collections.abc import Iterable

import xarray as xr

BOUNDS = ("bounds", "climatology")
LABELS = (*BOUNDS, "grid_mapping")
"""These name arrays that say where values lie, as coordinates do."""
LINKS = (*LABELS, "cell_measures", "formula_terms", "geometry")


def linked(variable: xr.Variable, attributes: Iterable[str]) -> list[str]:
    """The names in these `attributes` of `variable`."""
    names = []
    for attribute in attributes:
        words = str(variable.attrs.get(attribute, "")).replace(":", ": ").split()
        keys = [word.removesuffix(":") for word in words if word.endswith(":")]
        # "crs: x y" names the grid mapping first, and "area: cell_area" names the array last.
        if attribute == "grid_mapping" and keys:
            names += keys
        else:
            names += [word for word in words if not word.endswith(":")]
    return names


def all_linked(dataset: xr.Dataset, attributes: Iterable[str]) -> set[str]:
    return {name for own in dataset.variables.values() for name in linked(own, attributes)}


def counts_of(dataset: xr.Dataset, name: str) -> list[str]:
    """The arrays of `dataset` that count the values from which `name` was computed."""
    counts = [
        other
        for other in linked(dataset.variables[name], ["ancillary_variables"])
        if other in dataset.variables
        and (
            other.endswith("_count")
            or "number_of_observations" in str(dataset[other].attrs.get("standard_name"))
        )
    ]
    return counts or [f"{name}_count"] * (f"{name}_count" in dataset.variables)


def names_in_store(new: xr.Dataset, old: xr.Dataset) -> dict[str, str]:
    """What `old` calls those bounds, grid mappings and counts for which `new` has other names."""
    names: dict[str, str] = {}
    for name in (str(name) for name in new.variables if name in old.variables):
        roles = [[linked(own.variables[name], [role]) for own in (new, old)] for role in LABELS]
        for ours, theirs in [*roles, [counts_of(new, name), counts_of(old, name)]]:
            for our_name, their_name in zip(ours, theirs, strict=False):
                is_free = their_name not in new.variables and their_name not in names.values()
                if our_name in new.variables and their_name in old.variables and is_free:
                    names.setdefault(our_name, their_name)
    return names
