"""The positions that an edit writes, from the arguments of `to_zarr` and the labels."""

from __future__ import annotations

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, get_args

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.edit.coding import comparable
from gridshift.errors import RequestRefused

Region = Mapping[str, slice | Literal["auto"]] | Literal["auto"] | None
EditMode = Literal["a", "a-", "r+"]
_MIN_SORTED = 4
"""Fewer numbers than this are often in order by chance."""


@dataclass(frozen=True)
class Edit:
    """The arguments of xarray's `to_zarr` that change a store."""

    mode: str
    append_dim: str | None
    region: Region
    same_units: bool = field(default=False, repr=False)
    """The user's word that values without `units` fit. It is no part of the edit's identity."""

    @classmethod
    def of(
        cls, mode: str | None, append_dim: str | None, region: Region, same_units: bool
    ) -> Edit | None:
        """None if these arguments write a whole result."""
        if same_units not in (True, False, None):
            raise RequestRefused(f"same_units must be True or False, not {same_units!r}")
        if append_dim is None and region is None:
            is_edit = mode in get_args(EditMode)
            return cls(mode, None, None, same_units) if mode and is_edit else None
        if append_dim is not None and region is not None:
            raise RequestRefused("give either append_dim or region")
        if not (region is None or isinstance(region, Mapping) or region == "auto"):
            raise RequestRefused('region is "auto", or a dict of slices and "auto" by dimension')
        word, modes = ("append_dim", ("a", "a-")) if region is None else ("region", ("r+", "a"))
        if mode is not None and mode not in modes:
            raise RequestRefused(f"{word} does not go with mode={mode!r}\n  Leave the mode out.")
        return cls(mode or modes[0], append_dim, region, same_units)

    def dims_in(self, store: xr.Dataset) -> set[Hashable]:
        """The dimensions of `store` along which the edit appends, or chooses a region."""
        if self.append_dim is not None:
            return {self.append_dim}
        return set(store.indexes if self.region == "auto" else self.region or ())

    def may_create(self) -> bool:
        """Whether the edit writes a whole result where there is no store."""
        return self.mode != "r+" and self.append_dim is None and self.region is None


def region_of(edit: Edit, new: xr.Dataset, old: xr.Dataset) -> dict[Hashable, slice]:
    """The positions of `new` in `old`, along each of its dimensions."""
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
            check_follows(dim, new, old)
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


def check_follows(dim: Hashable, new: xr.Dataset, old: xr.Dataset) -> None:
    """Refuses labels that the store has, or that would break the order of its own."""
    if (dim in new.indexes) != (dim in old.indexes):
        raise RequestRefused(f"only one of the store and the new data has labels along {dim}")
    if dim not in new.indexes:
        return _check_dates_are_new(dim, new, old)
    added, stored = _labels(dim, new, old)
    joined = stored.append(added) if len(stored) else added
    repeats = added[joined.duplicated()[len(stored) :]]
    if len(repeats):
        raise RequestRefused(
            f"appending would repeat the label {dim}={repeats[0]}\n"
            '  Select what comes after the store\'s last, or rewrite labels with region="auto".'
        )
    if not len(stored) or isinstance(stored[0], str):
        return
    # A single label has no order, but time runs forward.
    is_reversed = len(stored) == 1 and hasattr(stored, "year") and added[0] < stored[0]
    if is_reversed or (_is_sorted(stored) and not _is_sorted(joined)):
        raise RequestRefused(
            f"appending would leave {dim} out of order: the store ends at {stored[-1]}, and the "
            f"new labels run from {added[0]} to {added[-1]}\n  Append only what comes later."
        )


def _check_dates_are_new(dim: Hashable, new: xr.Dataset, old: xr.Dataset) -> None:
    """Refuses steps that are dated by an auxiliary coordinate, as WRF's are, if they repeat the
    store's or break their order. A further coordinate may tell them apart (journal 3443)."""
    along = [name for name, own in old.coords.items() if own.dims == (dim,)]
    is_table = "point" in (str(own.attrs.get("featureType")).lower() for own in (new, old))
    if is_table or any(name not in new.coords or new[name].dims != (dim,) for name in along):
        return
    if not any(_holds_dates(old.variables[name]) for name in along):
        return
    pairs = (comparable(new.variables[name], old.variables[name]) for name in along)
    labels = [[own.to_index() for own in pair] for pair in pairs]
    are_dates = [hasattr(stored, "year") and _is_sorted(stored) for _, stored in labels]
    if not any(are_dates):
        return
    name, (dates, stored_dates) = along[are_dates.index(True)], labels[are_dates.index(True)]
    added, stored = (pd.MultiIndex.from_arrays(side) for side in zip(*labels, strict=True))
    if not (added.is_unique and stored.is_unique):
        return
    are_steps = not _has_other_steps(old, along)
    if not are_steps and len(stored) == 1:
        return
    advice = (
        "\n  Select what comes after the store's last, or rewrite steps with region. If these are "
        'no steps of time, say so with assign_attrs(featureType="point") on the Dataset.'
    )
    if len(repeats := dates[added.isin(stored)]):
        raise RequestRefused(f"appending would repeat the label {name}={repeats[0]}{advice}")
    if are_steps and all(_breaks_order(*pair) for pair in labels):
        raise RequestRefused(
            f"appending would leave {name} out of order: the store ends at {stored_dates[-1]}, and "
            f"the new labels run from {dates[0]} to {dates[-1]}{advice}"
        )


def _has_other_steps(store: xr.Dataset, along: list[Hashable]) -> bool:
    """Whether the coordinates `along` a dimension are those of stations, members or the like."""
    has_time = any(hasattr(index, "year") for index in store.indexes.values())
    return has_time or any("cf_role" in store[name].attrs for name in along)


def _holds_dates(labels: xr.Variable) -> bool:
    return bool(labels.size) and hasattr(labels[:1].to_base_variable().to_index(), "year")


def _breaks_order(added: Any, stored: Any) -> bool:
    """Whether `stored` is strictly sorted, and would not be with `added`. Text has no order."""
    if isinstance(stored[0], str | bytes) or not (stored.is_unique and _is_sorted(stored)):
        return False
    # A number that comes again with another date is no step's own, as a forecast's lead is not.
    if not hasattr(stored, "year") and (len(stored) < _MIN_SORTED or added.isin(stored).any()):
        return False
    joined = stored.append(added).dropna()
    if len(stored) == 1 and hasattr(stored, "year"):  # Time runs forward.
        return not (joined.is_unique and joined.is_monotonic_increasing)
    return not (joined.is_unique and _is_sorted(joined))


def _labels(dim: Hashable, new: xr.Dataset, old: xr.Dataset) -> list[Any]:
    """The labels of `new` and of `old` along `dim`, as two indexes that can be compared."""
    labels = comparable(*(own.variables[dim].to_base_variable() for own in (new, old)))
    indexes = [own.to_index() for own in labels]
    kinds = {(own.dtype.kind == "M", getattr(own, "calendar", None)) for own in indexes if len(own)}
    if len(kinds) > 1:
        raise RequestRefused(f"{dim} has another type or calendar than in the store")
    return indexes


def _is_sorted(labels: Any) -> bool:
    return bool(labels.is_monotonic_increasing or labels.is_monotonic_decreasing)


def _located(dim: Hashable, new: xr.Dataset, old: xr.Dataset) -> slice:
    if dim not in new.indexes or dim not in old.indexes or not old.indexes[dim].is_unique:
        raise RequestRefused(f'region="auto" needs unique labels along {dim}\n  Give a slice.')
    labels, stored = _labels(dim, new, old)
    positions = stored.get_indexer(labels)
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
