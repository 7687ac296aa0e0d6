"""What a request must remember of the xarray objects that went into it, beside their values."""

from __future__ import annotations

import contextlib
import itertools
import posixpath
import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr
from zarr.storage import StorePath

from gridshift.api.lazy_files import LazyFile, files_behind, place_holding
from gridshift.api.logical_plan import NOTE, Node
from gridshift.edit.history import call_ids_in
from gridshift.edit.patch import read_document
from gridshift.errors import DestinationInUse
from gridshift.stores import remote_of


@dataclass(frozen=True)
class Origin:
    """An xarray object, as it was before its values were read."""

    files: tuple[LazyFile, ...]
    """From which it and its coordinates are read lazily, unless the engine reads those itself."""
    chunks: Mapping[str, int | str | None]
    """For each dimension that Dask cuts, the rule of `chunk` that cuts it alike, if any does."""
    edits: frozenset[str] = frozenset()
    """The edits that its Zarr stores had had when its values were read."""

    @classmethod
    def of(cls, array: xr.DataArray) -> Origin:
        cut = {
            dim: own for dim, own in zip(array.dims, array.chunks or (), strict=False) if own[1:]
        }
        chunks = {str(dim): _chunk_rule(own, array.indexes.get(dim)) for dim, own in cut.items()}
        variables = [array.variable, *array.coords.variables.values()]
        return cls(tuple(file for own in variables for file in files_behind(own._data)), chunks)

    def about_to_be_read(self) -> Origin:
        """This origin, with the edits that its stores have had so far."""
        edits = set[str]()
        stores = {id(own.store): own.store for own in self.files if isinstance(own, StorePath)}
        for store, key in itertools.product(stores.values(), ("zarr.json", ".zattrs")):
            with contextlib.suppress(
                Exception
            ):  # Each library has its own errors for a lacking key.
                edits |= call_ids_in(str(read_document(store, key)))
        return replace(self, edits=frozenset(edits))

    def lies_in(self, location: str) -> bool:
        """Whether some of the values come from the Zarr store or the repository at `location`."""
        arrays = (own for own in self.files if isinstance(own, StorePath))
        places = (
            getattr(own.store, "location", own)
            for own in arrays
            if not re.search("https?://", str(own))
        )
        return place_holding(places, [location]) is not None

    def noted_on(self, node: Node) -> Node:
        return replace(node, fields={**node.fields, NOTE: self})


def origin_of(node: Node) -> Origin | None:
    return node.fields.get(NOTE)


def check_are_not_origins(replaced: Collection[str], nodes: Iterable[Node]) -> None:
    """Refuses to replace the files of a lazy xarray object whose values were copied for `nodes`.

    The engine sees only the copy.
    """
    for node in nodes if replaced else ():
        if (origin := origin_of(node)) and (place := _place_read(origin, replaced)):
            raise DestinationInUse(
                f"{place} is not overwritten: the request reads it\n"
                "  Choose another name, or load the xarray object first."
            )


def _place_read(origin: Origin, places: Collection[str]) -> str | None:
    """One of `places` from which `origin` is read. They are this machine's, or one cluster's."""
    if not any(map(remote_of, places)):
        return place_holding(origin.files, places)
    stores = (file.store for file in origin.files if isinstance(file, StorePath))
    opened = (getattr(store, "location", None) for store in stores)
    read = {(remote_of(place), posixpath.normpath(place)) for place in opened if place}
    return next((it for it in places if (remote_of(it), posixpath.normpath(it)) in read), None)


def _chunk_rule(lengths: tuple[int, ...], labels: Any) -> int | str | None:
    if len(set(lengths[:-1])) == 1 and lengths[-1] <= lengths[0]:
        return lengths[0]
    cuts, is_new_period = list(itertools.accumulate(lengths[:-1])), np.False_
    for period in ("year", "month", "day") if hasattr(labels, "year") else ():
        is_new_period = is_new_period | (np.diff(getattr(labels, period)) != 0)
        if (np.flatnonzero(is_new_period) + 1).tolist() == cuts:
            return period
    return None
