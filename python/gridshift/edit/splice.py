"""Turns a placement into a patch: new documents, and each chunk that the new values touch."""

from __future__ import annotations

import itertools
import math
import os
import warnings
from collections.abc import Hashable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, cast

import xarray as xr
import zarr
from zarr.abc.store import Store
from zarr.core.sync import collect_aiterator
from zarr.storage import StorePath

from gridshift.edit.coding import Coding, check_cell_methods, check_units
from gridshift.edit.patch import DOCUMENTS, Patch, read_document
from gridshift.edit.placement import Placement
from gridshift.errors import RequestRefused
from gridshift.result.store import StoredResult

_MAX_BLOCK_BYTES = 128 << 20
"""A block has as many of the store's files as one file of the new data spans, up to this size."""
_MAX_BYTES_AT_ONCE = 1 << 30


@dataclass(frozen=True)
class Opened:
    """The root group of a store, lazily, both decoded and as it is stored."""

    store: Store
    decoded: xr.Dataset
    stored: xr.Dataset

    @classmethod
    def any_store(cls, store: Store) -> Opened:
        if _has_unequal_chunks(store):
            raise RequestRefused(
                "the store has chunks of unequal length, and cannot be changed in part\n"
                '  Bring it up to date with mode="update".'
            )
        with warnings.catch_warnings(action="ignore"):  # Of folders that are no Zarr nodes.
            stored = xr.open_zarr(store, chunks=None, consolidated=False, decode_cf=False)
        return cls(store, xr.decode_cf(stored), stored)

    @classmethod
    def result(cls, store: Store) -> Opened:
        root = StoredResult.groups(store, decode_times=False)[""]
        stored = xr.open_dataset(root, decode_cf=False, cache=False)
        return cls(store, xr.decode_cf(stored), stored)

    def coding(self, name: str) -> Coding:
        return Coding.of(name, self.decoded, self.stored)


def _has_unequal_chunks(store: Store) -> bool:
    """Whether `store` holds a rechunk into periods, in either layout."""
    root = read_document(store, "zarr.json") or {"attributes": read_document(store, ".zattrs")}
    nodes = (root.get("consolidated_metadata") or {}).get("metadata", {}).values()
    grids = {node["chunk_grid"]["name"] for node in nodes if "chunk_grid" in node}
    return "split_into_groups" in (root.get("attributes") or ()) or "rectilinear" in grids


def check_fits(placement: Placement, new: Opened, old: Opened) -> None:
    """Refuses what can be refused before any value is computed."""
    if placement.added and _has_unequal_chunks(new.store):
        raise RequestRefused("a new variable needs chunks of one length\n  Give chunk a number.")
    for name in placement.written:
        check_units(name, new.decoded, old.decoded)
        check_cell_methods(name, new.decoded, old.decoded)
        if name in new.decoded.coords and not old.coding(name).is_same_as(new.coding(name)):
            old.coding(name).encode(new.decoded.variables[name].to_base_variable())


def splice(patch: Patch, placement: Placement, new: Opened, old: Opened) -> None:
    for name in placement.added:
        for key in collect_aiterator(new.store.list_prefix(f"{name}/")):
            if key.endswith(DOCUMENTS):
                with patch.document(key) as document:
                    document.update(read_document(new.store, key) or {})
            else:
                patch.taken[key] = key
    for name in placement.written:
        region = {dim: placement.region[dim] for dim in old.stored.variables[name].dims}
        target = _grown(patch, name, [span.stop for span in region.values()])
        if not (
            old.coding(name).is_same_as(new.coding(name)) and _take(patch, target, region, new)
        ):
            _write(target, region, new, old.coding(name))


def _grown(patch: Patch, name: str, ends: list[int]) -> zarr.Array[Any]:
    """The array `name`, which reaches at least to `ends`."""
    key = f"{name}/zarr.json" if patch.read_document(f"{name}/zarr.json") else f"{name}/.zarray"
    with patch.document(key) as document:
        document["shape"] = list(map(max, document["shape"], ends))
    # An absent chunk would fail the job of whoever reads the store.
    array = zarr.AsyncArray(
        cast(Any, document), StorePath(patch, name), {"write_empty_chunks": True}
    )
    return zarr.Array(array)


def _take(
    patch: Patch, target: zarr.Array[Any], region: Mapping[Hashable, slice], new: Opened
) -> bool:
    """Takes the new files as they are, if they are the very files that `target` needs."""
    ours, theirs = (read_document(own, f"{target.path}/zarr.json") for own in (new.store, patch))
    fields = ("data_type", "chunk_grid", "codecs", "dimension_names")
    if not (ours and theirs and all(ours.get(field) == theirs.get(field) for field in fields)):
        return False
    axes = list(zip(region.values(), target.shards or target.chunks, target.shape, strict=True))
    if any(span.start % edge or (span.stop % edge and span.stop < end) for span, edge, end in axes):
        return False
    source = zarr.Array.from_dict(StorePath(new.store, target.path), ours)
    files = [enumerate(range(span.start // edge, -(-span.stop // edge))) for span, edge, _ in axes]
    for pairs in itertools.product(*files):
        new_key = source.metadata.encode_chunk_key(tuple(index for index, _ in pairs))
        key = target.metadata.encode_chunk_key(tuple(index for _, index in pairs))
        patch.taken[f"{target.path}/{key}"] = f"{target.path}/{new_key}"
    return True


def _write(
    target: zarr.Array[Any], region: Mapping[Hashable, slice], new: Opened, coding: Coding
) -> None:
    """Writes the new values in blocks of whole files, so that no two threads share a file."""
    is_same = coding.is_same_as(new.coding(target.path))
    source = (new.stored if is_same else new.decoded).variables[target.path]
    shape = _block_shape(target, [source.encoding["preferred_chunks"].get(dim) for dim in region])

    def write(block: tuple[slice, ...]) -> None:
        shifted = {
            dim: slice(own.start - span.start, own.stop - span.start)
            for (dim, span), own in zip(region.items(), block, strict=True)
        }
        values = source.to_base_variable().isel(shifted).load().transpose(*region)
        target[block] = values.values if is_same else coding.encode(values)

    blocks = itertools.product(*map(_cut, region.values(), shape))
    fitting = _MAX_BYTES_AT_ONCE // (8 * math.prod(shape))
    with ThreadPoolExecutor(max(1, min(fitting, len(os.sched_getaffinity(0))))) as threads:
        list(threads.map(write, blocks))


def _block_shape(target: zarr.Array[Any], source_files: list[tuple[int, ...] | None]) -> list[int]:
    shape = list(target.shards or target.chunks)
    for axis, lengths in enumerate(source_files):
        room = _MAX_BLOCK_BYTES // (8 * math.prod(shape))
        shape[axis] *= max(1, min(room, -(-max(lengths or (1,)) // shape[axis])))
    return shape


def _cut(span: slice, step: int) -> list[slice]:
    """The parts of `span` between the multiples of `step`."""
    starts = range(span.start - span.start % step, span.stop, step)
    return [slice(max(start, span.start), min(start + step, span.stop)) for start in starts]
