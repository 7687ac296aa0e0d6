"""Where new values go in a store that exists. All that would mislabel a value is refused here.

Each array of the new data is written, added, equal to the store's, or the reason for a refusal.
Only a count, bounds or a grid mapping that the store does without may be left out (journal 2311).
"""

from __future__ import annotations

from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass

import numpy as np
import xarray as xr

from gridshift.edit.coding import comparable
from gridshift.edit.links import BOUNDS, LABELS, LINKS, all_linked, counts_of, linked
from gridshift.edit.meaning import check_attributes, has_same_values
from gridshift.edit.region import Edit, region_of
from gridshift.errors import RequestRefused


@dataclass(frozen=True)
class Placement:
    """What an edit does to a store."""

    region: Mapping[Hashable, slice]
    """The positions of the new values, along each of their dimensions."""
    written: list[str]
    """The arrays of the store that get new values."""
    added: list[str]
    """The arrays that the store gains."""


def place(
    edit: Edit,
    new: xr.Dataset,
    requested: Collection[str],
    old: xr.Dataset,
    pending: Collection[str] | None,
) -> Placement:
    """Places `new` in `old`. Its other variables accompany those that were `requested`.

    `pending` is None once `new` is computed. Until then only its other coordinates have values.
    """
    region = region_of(edit, new, old)
    in_part = {
        dim for dim, size in new.sizes.items() if region[dim] != slice(0, old.sizes.get(dim, size))
    }
    added = _added(edit, new, requested, old, in_part)
    shared = [str(name) for name in new.variables if name in old.variables]
    for name in shared:
        if set(new[name].dims) != set(old[name].dims):
            raise RequestRefused(
                f"{name} has the dimensions {old[name].dims} in the store, not {new[name].dims}"
            )
    values = {name for name in requested if not _is_label(name, edit, old)}
    if not values and not edit.dims_in(old):  # Labels that are written alone are meant to change.
        values = set(requested)
    written = _written(edit, new, values, old, {dim: region[dim] for dim in in_part})
    counts = {count for name in requested for count in counts_of(new, name)}
    skipped = values.intersection(shared) - written  # With mode="a-".
    skipped |= counts - {count for name in values - skipped for count in counts_of(new, name)}
    for name in (name for name in shared if name not in skipped):
        check_attributes(name, new.variables[name], old.variables[name])
        if name in written or (pending is not None and name in {*requested, *counts, *pending}):
            continue
        if not has_same_values(new.variables[name], old.variables[name], region):
            raise RequestRefused(
                f"{name} has other values than in the store, where it also counts other variables\n"
                "  Write all of them together."
                if name in counts
                else f"{name} has other values than in the store, so data would be mislabelled\n"
                "  Select or assign the store's labels, or write to another store."
            )
    stale = {count for name in written for count in counts_of(old, name)}
    for name in map(str, old.variables.keys() - new.variables.keys()):
        if edit.append_dim in old[name].dims or name in stale:
            raise RequestRefused(
                f"the store also has {name!r}, which would no longer match its other variables\n"
                "  Write all of them together, with the options that the store was made with."
            )
    for dim in in_part if edit.region else ():
        _check_cells_hold_no_other_label(dim, new, old, region[dim])
    return Placement(region, [name for name in shared if name in written], added)


def _added(
    edit: Edit, new: xr.Dataset, requested: Collection[str], old: xr.Dataset, in_part: set[Hashable]
) -> list[str]:
    """The arrays that the store gains. Refuses a variable or a coordinate that it cannot gain."""
    lacking = [str(name) for name in new.variables if name not in old.variables]
    fitting = {name for name in lacking if in_part.isdisjoint(new[name].dims) and edit.mode != "r+"}
    coordinates = set(map(str, new.coords)) - all_linked(new, LABELS)
    if in_part:  # A scalar coordinate would label the store's other values too.
        fitting -= {name for name in coordinates if not new[name].ndim}
    for name in (name for name in lacking if name not in fitting):
        if name in requested:
            raise RequestRefused(
                f'the store has no variable {name!r}\n  Add all of it first, with mode="a".'
            )
        # As in xarray, the labels of a region only find its place.
        if name in coordinates and not (edit.region and name in new.indexes):
            raise RequestRefused(
                f"the store has no coordinate {name!r}\n"
                '  Leave it out with drop_vars, or add all of it first, with mode="a".'
            )
    added = fitting & {*requested, *coordinates, *all_linked(new, ["grid_mapping"])}
    for name in list(added):
        added |= fitting & {*linked(new.variables[name], LINKS), *counts_of(new, name)}
        added |= fitting & all_linked(new, BOUNDS) if name in requested else set()
    for name in added.intersection(map(str, old.dims)):
        if new[name].dims != (name,):
            raise RequestRefused(f"{name!r} is a dimension of the store\n  Rename the variable.")
    return [name for name in lacking if name in added]


def _written(
    edit: Edit,
    new: xr.Dataset,
    requested: Collection[str],
    old: xr.Dataset,
    in_part: Mapping[Hashable, slice],
) -> set[str]:
    """The arrays of the store that get new values, `in_part` along some dimensions."""
    shared = {str(name) for name in new.variables if name in old.variables}
    written = {name for name in shared if edit.append_dim in new[name].dims}
    if edit.mode != "a-":
        written |= shared.intersection(requested)
    # An array that describes others changes only with all of them.
    described: dict[str, set[str]] = {}
    for dataset in (new, old):
        for name in (str(name) for name in dataset.data_vars if name in old.variables):
            for count in counts_of(dataset, name):
                described.setdefault(count, set()).add(name)
    variables = set(map(str, old.data_vars)) - all_linked(old, LABELS) - described.keys()
    for name in shared - all_linked(old, LABELS) - all_linked(new, LABELS) if edit.region else ():
        dims = set(old[name].dims)
        # As ERA5's `expver`, which a revision changes.
        is_auxiliary = name in old.coords and name not in old.indexes
        # Without an index, it is all that tells whether the region is in its place, unless
        # it has yet to be written, as in a template.
        is_placed = all(dim in old.indexes and dim in new.indexes for dim in in_part)
        is_along = in_part.keys() <= dims and not dims.isdisjoint(edit.dims_in(old))
        if (
            is_auxiliary
            and is_along
            and (is_placed or old.variables[name].isel(in_part).isnull().all())
        ):
            described[name] = {other for other in variables if dims <= set(old[other].dims)}
    return written | {name for name in shared if described.get(name) and described[name] <= written}


def _is_label(name: str, edit: Edit, old: xr.Dataset) -> bool:
    """Whether the store's array `name` says what other values mean, and so must stay as it is."""
    if edit.append_dim in old.variables.get(name, xr.Variable((), 0)).dims:
        return False
    if name in old.coords or name in all_linked(old, LABELS):
        return True
    is_linked = name in old.variables and name in all_linked(old, LINKS)
    dims = edit.dims_in(old)
    return is_linked and bool(dims) and dims.isdisjoint(old[name].dims)


def _check_cells_hold_no_other_label(
    dim: Hashable, new: xr.Dataset, old: xr.Dataset, span: slice
) -> None:
    """Refuses a year in the place of its January, where the store has no bounds to compare."""
    if dim not in new.indexes or dim not in old.indexes:
        return
    for name in linked(new.variables[dim], ["bounds"]):
        if name in new.variables and name not in all_linked(old, BOUNDS) & set(old.variables):
            bounds, labels = (
                own.values for own in comparable(new[name].variable, old[dim].variable)
            )
            others = np.delete(labels, span)
            if len(inside := others[(bounds.min() < others) & (others < bounds.max())]):
                raise RequestRefused(
                    f"the new cells along {dim} also cover the store's label {inside[0]}\n"
                    "  Compute them for the store's own periods or cells."
                )
