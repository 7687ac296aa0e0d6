"""Where new values go in a store that exists. All that would mislabel a value is refused here."""

from __future__ import annotations

from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, get_args

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused

Region = Mapping[str, slice | Literal["auto"]] | Literal["auto"] | None
EditMode = Literal["a", "a-", "r+"]


@dataclass(frozen=True)
class Edit:
    """The arguments of xarray's `to_zarr` that change a store."""

    mode: str
    append_dim: str | None
    region: Region

    @classmethod
    def of(cls, mode: str | None, append_dim: str | None, region: Region) -> Edit | None:
        """None if these arguments write a whole result."""
        if append_dim is None and region is None:
            return cls(mode, None, None) if mode and mode in get_args(EditMode) else None
        if append_dim is not None and region is not None:
            raise RequestRefused("give either append_dim or region")
        if not (region is None or isinstance(region, Mapping) or region == "auto"):
            raise RequestRefused('region is "auto", or a dict of slices and "auto" by dimension')
        word, modes = ("append_dim", ("a", "a-")) if region is None else ("region", ("r+", "a"))
        if mode is not None and mode not in modes:
            raise RequestRefused(f"{word} does not go with mode={mode!r}\n  Leave the mode out.")
        return cls(mode or modes[0], append_dim, region)

    def may_create(self) -> bool:
        """Whether the edit writes a whole result where there is no store."""
        return self.mode != "r+" and self.append_dim is None and self.region is None


@dataclass(frozen=True)
class Placement:
    """What an edit does to a store."""

    region: Mapping[Hashable, slice]
    """The positions of the new values, along each of their dimensions."""
    written: list[str]
    """The arrays of the store that get new values."""
    added: list[str]
    """The arrays that the store gains."""


def place(edit: Edit, new: xr.Dataset, requested: Collection[str], old: xr.Dataset) -> Placement:
    """Places `new` in `old`. Its other variables accompany those that were `requested`."""
    region = _region(edit, new, old)
    values = {*requested, *(f"{name}_count" for name in requested)}
    in_part = {
        dim for dim, size in new.sizes.items() if region[dim] != slice(0, old.sizes.get(dim, size))
    }
    written, added = [], []
    for name, variable in ((str(name), own) for name, own in new.variables.items()):
        grows = edit.append_dim in variable.dims
        if name not in old.variables:
            if in_part.isdisjoint(variable.dims) and edit.mode != "r+":
                added.append(name)
            elif name in requested:
                raise RequestRefused(
                    f'the store has no variable {name!r}\n  Add all of it first, with mode="a".'
                )
        elif set(variable.dims) != set(old[name].dims):
            raise RequestRefused(
                f"{name} has the dimensions {old[name].dims} in the store, not {variable.dims}"
            )
        elif grows or (name in values and edit.mode != "a-"):
            written.append(name)
        elif edit.region and _labels_only_the_region(name, in_part, old):
            written.append(name)  # As ERA5's `expver`, which a revision changes.
        elif name not in values:
            _check_is_same(name, variable, old.variables[name], region)
    for name in map(str, old.variables.keys() - new.variables.keys()):
        if edit.append_dim in old[name].dims or name.removesuffix("_count") in written:
            raise RequestRefused(
                f"the store also has {name!r}, which would no longer match its other variables\n"
                "  Write all of them together, with the options that the store was made with."
            )
    # The count of a variable that the store has without one is left out.
    added = [name for name in added if name in requested or name.removesuffix("_count") not in old]
    return Placement(region, written, added if set(added) & set(requested) else [])


def _labels_only_the_region(name: str, in_part: set[Hashable], old: xr.Dataset) -> bool:
    """Whether a region may rewrite `name`. It covers the dimensions `in_part` only partly."""
    dims = set(old[name].dims)
    return name not in old.indexes and in_part <= dims and not dims.isdisjoint(old.indexes)


def _check_is_same(name: str, new: Any, old: xr.Variable, region: Mapping[Hashable, slice]) -> None:
    old = old.to_base_variable().isel({dim: region[dim] for dim in old.dims})
    if not new.to_base_variable().transpose(*old.dims).equals(old):
        raise RequestRefused(
            f"{name} has other values than in the store, so the new data would be mislabelled\n"
            "  Select or assign the store's labels, or write to another store."
        )


def _region(edit: Edit, new: xr.Dataset, old: xr.Dataset) -> dict[Hashable, slice]:
    region = {dim: slice(0, size) for dim, size in new.sizes.items()}
    asked: Mapping[Any, Any] = edit.region if isinstance(edit.region, Mapping) else {}
    if edit.region == "auto":
        asked = {dim: "auto" for dim in new.indexes if dim in old.dims}
    if edit.append_dim is not None:
        asked = {edit.append_dim: None}
    for dim, where in asked.items():
        if dim not in new.dims or dim not in old.dims:
            lacking = "the store" if dim in new.dims else "the new data"
            raise RequestRefused(f"{lacking} has no dimension {dim!r}")
        if dim == edit.append_dim:
            _check_follows(dim, new, old)
            region[dim] = slice(old.sizes[dim], old.sizes[dim] + new.sizes[dim])
        else:
            region[dim] = _located(dim, new, old) if where == "auto" else _given(dim, where, old)
    for dim, size in new.sizes.items():
        room = region[dim].stop - region[dim].start if dim in asked else old.sizes.get(dim, size)
        if room != size:
            raise RequestRefused(
                f"the new data has {size} elements along {dim}, and its place in the store {room}\n"
                '  Use append_dim to add labels, or region="auto" to rewrite some.'
            )
    return region


def _check_follows(dim: Hashable, new: xr.Dataset, old: xr.Dataset) -> None:
    """Refuses labels that the store has, or that would break the order of its own."""
    if (dim in new.indexes) != (dim in old.indexes):
        raise RequestRefused(f"only one of the store and the new data has labels along {dim}")
    if dim not in new.indexes or not old.sizes[dim]:
        return
    stored, added = old.indexes[dim], new.indexes[dim]
    _check_are_comparable(dim, added, stored)
    joined = stored.append(added)
    repeats = added[joined.duplicated()[len(stored) :]]
    if len(repeats):
        raise RequestRefused(
            f"appending would repeat the label {dim}={repeats[0]}\n"
            f'  Select what comes after {stored[-1]}, or rewrite those labels with region="auto".'
        )
    if not isinstance(stored[0], str) and _is_sorted(stored) and not _is_sorted(joined):
        raise RequestRefused(
            f"appending would leave {dim} out of order: the store ends at {stored[-1]}, and the "
            f"new labels run from {added[0]} to {added[-1]}\n  Append only what comes later."
        )


def _check_are_comparable(dim: Hashable, *indexes: Any) -> None:
    if len({(own.dtype.kind == "M", getattr(own, "calendar", None)) for own in indexes}) > 1:
        raise RequestRefused(f"{dim} has another type or calendar than in the store")


def _is_sorted(labels: Any) -> bool:
    return bool(labels.is_monotonic_increasing or labels.is_monotonic_decreasing)


def _located(dim: Hashable, new: xr.Dataset, old: xr.Dataset) -> slice:
    if dim not in new.indexes or dim not in old.indexes or not old.indexes[dim].is_unique:
        raise RequestRefused(f'region="auto" needs unique labels along {dim}\n  Give a slice.')
    labels = new.indexes[dim]
    _check_are_comparable(dim, labels, old.indexes[dim])
    positions = old.indexes[dim].get_indexer(labels)
    if (positions < 0).any():
        raise RequestRefused(
            f"the store has no label {dim}={labels[positions < 0][0]}\n  Add it with append_dim."
        )
    if (np.diff(positions) != 1).any():
        raise RequestRefused(
            f"the new labels along {dim} are not consecutive in the store, or in another order\n"
            "  Write each run of labels by itself, in the store's order."
        )
    return slice(int(positions[0]), int(positions[-1]) + 1)


def _given(dim: Hashable, where: object, old: xr.Dataset) -> slice:
    if isinstance(where, slice) and where.step in (None, 1):
        ends = (where.start, where.stop)
        if all(end is None or isinstance(end, int | np.integer) for end in ends):
            return slice(*where.indices(old.sizes[dim])[:2])
    raise RequestRefused(
        f'the region along {dim} is "auto" or a slice of positions, without a step'
    )
