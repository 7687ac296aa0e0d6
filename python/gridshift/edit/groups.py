"""The groups above and below the one that an edit changes (journal 3010)."""

from __future__ import annotations

import contextlib
import os
import re
import warnings
from collections.abc import Hashable, Iterator
from typing import Any

import xarray as xr
from zarr.abc.store import Store

from gridshift import engine
from gridshift.boundary import warn
from gridshift.edit.meaning import has_same_values
from gridshift.edit.opened import Opened
from gridshift.edit.patch import DOCUMENTS, names_in, read_document
from gridshift.edit.placement import Placement
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.escape import escape
from gridshift.result.store import store_of

_HIDDEN = re.compile(r"\.gridshift-")
"""In the name of a folder in which another call prepares a group."""


def consolidate_above(location: str) -> None:
    """Lists `location` again in the consolidated metadata above, from which an edit removes it."""
    # An error here must not make anybody repeat an edit that has been applied.
    try:
        problems = engine.call("consolidate-above", location)["warnings"]
    except GridshiftError as error:
        problems = [f"consolidated metadata above {location} may be outdated: {error}"]
    for problem in problems:
        warn(escape(problem))


def check_inherited_labels(
    location: str, append_dim: str | None, placement: Placement, new: Opened, old: Opened
) -> None:
    """Refuses other labels than those that the group at `location` inherits (journal 3453)."""
    dims = {*new.decoded.indexes, append_dim} & old.stored.sizes.keys() - set(old.stored.variables)
    for above, group in _groups_above(location) if dims else ():
        for dim in sorted(map(str, dims & set(group.indexes))):
            dims.remove(dim)
            if group.sizes[dim] != old.stored.sizes[dim]:
                continue
            if dim == append_dim or not has_same_values(
                new.decoded.variables[dim], group.variables[dim], placement.region
            ):
                raise RequestRefused(
                    f"this group inherits its labels along {dim} from {above}, and the new data "
                    "would not match them\n  Select or assign those labels, or change the whole "
                    "tree with xarray."
                )


def _groups_above(location: str) -> Iterator[tuple[str, xr.Dataset]]:
    """The groups that hold the one at `location` and that xarray opens, the nearest first."""
    above = location if "://" in location else os.path.realpath(location)
    while (above := above.rpartition("/")[0]) and not above.endswith(":/"):
        is_group, group = False, None
        with contextlib.suppress(Exception):  # What this caller cannot read is not its store.
            is_group = any(read_document(store_of(above), key) for key in ("zarr.json", ".zgroup"))
        if not is_group:
            return
        with contextlib.suppress(ValueError, KeyError, TypeError):
            group = Opened.any_store(store_of(above)).decoded
        if group is not None:
            yield above, group


def check_groups_stay_aligned(append_dim: str | None, added: xr.Dataset, old: Opened) -> None:
    """Refuses an append, or `added` arrays, after which a DataTree would no longer open."""
    if append_dim is not None:
        _check_no_group_inherits(append_dim, old)
    dims = (set(added.dims) - set(old.stored.dims)) | set(added.indexes)
    if append_dim is None and not dims:
        return
    for path, group in _groups_of_tree(old).items():
        if append_dim in group.dims:
            raise RequestRefused(
                f"the group {path!r} has the same {append_dim} as the root, and open_datatree "
                "would refuse the store if they differed\n  Append to that group first, or to the "
                "whole tree with xarray."
            )
        try:
            xr.align(added, group, join="exact", copy=False)
        except ValueError:
            shared = " or ".join(sorted(map(str, dims.intersection(group.dims))))
            raise RequestRefused(
                f"the group {path!r} has another {shared}, and open_datatree would refuse the "
                "store if the root had this one\n  Rename that dimension, or write to a new group."
            ) from None


def _groups_of_tree(old: Opened) -> dict[str, xr.Dataset]:
    """The groups below the root, if xarray opens the store as a DataTree (journal 3441)."""
    others = _members(old.store, "") - set(map(str, old.stored.variables))
    keys = (f"{name}/{key}" for name in others for key in ("zarr.json", ".zgroup"))
    if not any(read_document(old.store, key) for key in keys):
        return {}
    store: Any = old.store
    try:
        with warnings.catch_warnings(action="ignore"):  # Of folders that are no Zarr nodes.
            groups = xr.open_groups(store, engine="zarr", consolidated=False, chunks=None)
        groups = {path: own for path, own in groups.items() if not _HIDDEN.search(path)}
        xr.DataTree.from_dict(groups)
    except (ValueError, KeyError, TypeError):
        return {}
    return {path: group for path, group in sorted(groups.items()) if path != "/"}


def _check_no_group_inherits(dim: Hashable, old: Opened) -> None:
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
    names = set(names_in(store, group)) - {*DOCUMENTS, ".zgroup", "__gridshift"}
    return {name for name in names if not _HIDDEN.search(name)}
