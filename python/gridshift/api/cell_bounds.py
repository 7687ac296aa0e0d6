"""Finds the bounds that go with the labels that a method sends (journal 2501)."""

from __future__ import annotations

import contextlib
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.label_notes import as_dates, common_date_type
from gridshift.api.request import Request
from gridshift.bounds import Bounds, joined, usable_bounds
from gridshift.errors import RequestRefused


def grid_variables(array: Request | xr.Dataset | xr.DataArray) -> xr.Dataset:
    """The coordinates of `array`, with their bounds and its grid mapping."""
    if isinstance(array, xr.Dataset):
        return array
    if isinstance(array, xr.DataArray):
        return array.coords.to_dataset()
    aligned = array if array._variables is array._written else Request(array._variables)
    coordinates, companions = array._template().coords, aligned._describe().companions.items()
    variables = {name: own.variable for name, own in companions if name not in coordinates}
    return xr.Dataset(variables, coordinates)


def known_to(array: Any, coordinates: Iterable[Hashable]) -> dict[Hashable, Bounds]:
    """The bounds that `array` has of these `coordinates`."""
    return usable_bounds(grid_variables(array), coordinates)


def without_bounds(array: Any) -> Any:
    """`array`. A Dataset of xarray loses the data variables that are only bounds."""
    if not isinstance(array, xr.Dataset):
        return array
    names = {bounds.name for bounds in known_to(array, array.coords).values()}
    return array.drop_vars(array.data_vars.keys() & names)


def by_label(array: Any, coordinates: Mapping[Hashable, Any]) -> dict[Hashable, Bounds | None]:
    """For new `coordinates`, the bounds of the labels in `array` that are the same to rounding."""
    found, grid = {}, grid_variables(array)
    for name, bounds in usable_bounds(grid, coordinates).items():
        labels, new = grid.variables[name].values.ravel(), coordinates[name].values.ravel()
        nearby: dict[str, Any] = {}
        if bounds.are_numbers and {labels.dtype.kind, new.dtype.kind} <= {*"iuf"}:
            labels, new = labels.astype(float), new.astype(float)
            nearby = {"method": "nearest", "tolerance": bounds.rounding}
        old = pd.Series(range(len(labels)), labels)
        old = old[old.index.notna() & ~old.index.duplicated()].sort_index()
        with contextlib.suppress(TypeError):  # Such as dates of two calendars.
            positions = old.reindex(new, **nearby).fillna(-1).to_numpy(int)
            if nearby:  # A cell that gets a new label has been divided, and nobody says where.
                is_divided = bounds.enclose_any(new[positions < 0])
                positions = np.where(is_divided[positions], -1, positions)
            found[name] = bounds.at(positions)
    return found


def by_position(
    array: Request, coordinates: Mapping[Hashable, xr.Variable], given: Mapping[Any, Any]
) -> dict[Hashable, Bounds | None]:
    """The bounds of `array`, for new `coordinates` that still label the same cells.

    Labels that were `given` as one side of the bounds do, although a lag has the same numbers.
    """
    before = array._template().coords.variables
    return {
        name: bounds
        if getattr(given.get(name), "name", None) == bounds.name
        and any(np.array_equal(side, coordinates[name].values.ravel()) for side in bounds.pairs.T)
        else bounds.relabelled(before[name].values, coordinates[name].values)
        for name, bounds in known_to(array, coordinates).items()
        if before[name].dims == coordinates[name].dims
    }


def known_to_others(
    array: Any, others: Sequence[Any], coordinates: Mapping[Hashable, Any]
) -> dict[Hashable, Bounds]:
    """The bounds of joined `coordinates`, wherever `others` know more of those than `array`."""
    known, found = by_label(array, coordinates), {}
    for other in others:
        lacking = {
            name: labels
            for name, labels in coordinates.items()
            if not (own := known.get(name)) or (own.are_numbers and np.isnan(own.pairs).any())
        }
        for name, theirs in by_label(other, lacking).items() if lacking else ():
            if theirs and theirs.are_numbers:
                ours = known.get(name) or theirs
                pairs = np.where(np.isnan(ours.pairs), theirs.pairs, ours.pairs)
                known[name] = found[name] = replace(ours, pairs=pairs)
    return found


def edited_in(data: xr.Dataset, of_files: Request) -> dict[Hashable, Bounds]:
    """The bounds of numbers that `data` has been given since it was opened from its files."""
    given = known_to(data, [name for name in data.coords if data[name].dtype.kind in "iuf"])
    stored = known_to(of_files, given) if given else {}
    return {
        name: bounds
        for name, bounds in given.items()
        if name not in stored or not np.array_equal(bounds.pairs, stored[name].pairs)
    }


def of_concatenation(
    parts: Sequence[Any], dim: str, labels: xr.Dataset, trusts_first: bool
) -> dict[Hashable, Bounds | None]:
    """The bounds of the `labels` along `dim`. Refuses `parts` whose other cells differ."""
    grids, found = [*map(grid_variables, parts)], {}
    each = [usable_bounds(grid, labels.coords) for grid in grids]
    for name in {name for bounds in each for name in bounds}:
        if labels[name].dims == (dim,):
            lengths = [part.sizes.get(dim, 1) for part in parts]
            along = [
                own[name].at(np.arange(length) % len(own[name].pairs)) if name in own else None
                for own, length in zip(each, lengths, strict=True)
            ]
            if date_type := common_date_type(*(own.pairs for own in along if own)):
                along = [
                    replace(own, pairs=as_dates(own.pairs, date_type))
                    if own and own.pairs.dtype.kind == "M"
                    else own
                    for own in along
                ]
            found[name] = joined(along, lengths)
        elif not trusts_first:
            having = zip(grids, each, strict=True)
            _check_agree([(grid[name].values, own[name]) for grid, own in having if name in own])
    return found


def _check_agree(cells: Sequence[tuple[np.ndarray, Bounds]]) -> None:
    (labels, first), *others = cells
    for other_labels, other in others:
        if first.are_numbers and other.are_numbers and np.array_equal(labels, other_labels):
            ours, theirs = (np.sort(bounds.pairs.astype(float)) for bounds in (first, other))
            # Programs differ in whether the outermost cells end at the poles.
            is_inner = (ours > np.nanmin(ours)) & (ours < np.nanmax(ours))
            if (is_inner & (abs(ours - theirs) > 0.001 * np.diff(ours))).any():
                raise RequestRefused(
                    f"the parts have the same labels, but their cells differ in {first.name}\n"
                    '  Regrid each by itself, or take the first\'s cells with join="override".'
                )
