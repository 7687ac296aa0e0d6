"""The groups above and below the one that an edit changes (journal 3010)."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Collection, Hashable, Iterator

from zarr.abc.store import Store

from gridshift.edit.opened import Opened
from gridshift.edit.patch import DOCUMENTS, names_in, read_document
from gridshift.errors import RequestRefused
from gridshift.result.store import store_of


def check_is_not_consolidated_above(location: str) -> None:
    """Refuses a group of which a group above it keeps a copy, which xarray reads in its place."""
    above, path = location if "://" in location else os.path.realpath(location), ""
    while not (split := above.rpartition("/"))[0].endswith(":/") and split[0]:
        above, path = split[0], f"{split[2]}/{path}"
        copies = None
        with contextlib.suppress(Exception):  # What this caller cannot read is not its store.
            copies = _consolidated_keys(store_of(above))
        if copies is None:
            return
        if {path.rstrip("/"), f"{path}.zgroup"} & set(copies):
            raise RequestRefused(
                f"{location} is a group of {above}, whose consolidated metadata would hide the "
                "change\n  Change that group with xarray, or keep it as a store of its own."
            )


def _consolidated_keys(store: Store) -> Collection[str] | None:
    """None if `store` is no group."""
    if root := read_document(store, "zarr.json"):
        return list((root.get("consolidated_metadata") or {}).get("metadata", ()))
    if read_document(store, ".zgroup"):
        return list((read_document(store, ".zmetadata") or {}).get("metadata", ()))
    return None


def check_no_group_inherits(dim: Hashable, old: Opened) -> None:
    """Refuses to append to labels that the arrays of a group below the root share."""
    if dim not in old.stored.variables:
        return
    for name in sorted(_members(old.store, "") - set(map(str, old.stored.variables))):
        for array in _arrays_along(old.store, name, str(dim), old.stored.sizes[dim]):
            raise RequestRefused(
                f"the store also has {array!r}, which inherits its labels along {dim}, and would "
                "no longer match them\n  Append to the whole tree with xarray."
            )


def _arrays_along(store: Store, path: str, dim: str, size: int) -> Iterator[str]:
    """The arrays at or below `path` with `size` steps along `dim`, and no labels of their own."""
    node = read_document(store, f"{path}/zarr.json") or read_document(store, f"{path}/.zarray")
    if node and "shape" in node:
        attrs = read_document(store, f"{path}/.zattrs") or {}
        dims = node.get("dimension_names") or attrs.get("_ARRAY_DIMENSIONS", ())
        if (dim, size) in zip(dims, node["shape"], strict=False):
            yield path
    elif (node or read_document(store, f"{path}/.zgroup")) and (
        dim not in (members := _members(store, path))
    ):
        for name in sorted(members):
            yield from _arrays_along(store, f"{path}/{name}", dim, size)


def _members(store: Store, group: str) -> set[str]:
    return set(names_in(store, group)) - {*DOCUMENTS, ".zgroup", "__gridshift"}
