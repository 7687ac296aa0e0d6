"""Turns a placement into a patch: new documents, and each chunk that the new values touch."""

from __future__ import annotations

import copy
import itertools
import math
import os
from collections.abc import Hashable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, cast

import numpy as np
import xarray as xr
import zarr
from zarr.core.sync import collect_aiterator
from zarr.storage import StorePath

from gridshift.edit.coding import Coding, cannot_hold
from gridshift.edit.filters import are_kept, lossy_codecs
from gridshift.edit.opened import Opened, has_unequal_chunks
from gridshift.edit.patch import DOCUMENTS, Patch, read_document
from gridshift.edit.placement import Placement
from gridshift.edit.region import check_follows
from gridshift.errors import GridshiftError, RequestRefused

_MAX_BLOCK_BYTES = 128 << 20
"""A block has as many of the store's files as one file of the new data spans, up to this size."""
_MAX_BYTES_AT_ONCE = 1 << 30


def check_fits(placement: Placement, new: Opened, old: Opened, append_dim: str | None) -> None:
    """Refuses what can be refused before any value is computed."""
    if placement.added and has_unequal_chunks(new.store):
        raise RequestRefused("a new variable needs chunks of one length\n  Give chunk a number.")
    for name in placement.added:
        if any(read_document(old.store, f"{name}/{key}") for key in ("zarr.json", ".zgroup")):
            raise RequestRefused(
                f"the store has a group {name!r}, which cannot be changed in part\n"
                "  Rename the variable, or write to another store."
            )
    for name in placement.written:
        if name in new.decoded.coords and not old.coding(name).is_same_as(new.coding(name)):
            numbers = old.coding(name).convert(new.stored.variables[name].values, new.coding(name))
            if name == append_dim:  # The store may round a new label to one that it has.
                rounded = xr.Dataset({name: old.coding(name).decode(numbers).values})
                check_follows(name, rounded, old.decoded)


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
        target, document = _grown(patch, name, [span.stop for span in region.values()])
        if all(span.start < old.stored.sizes[dim] for dim, span in region.items()):
            patch.rewritten_arrays.add(name)
        is_same = old.coding(name).is_same_as(new.coding(name))
        if not (is_same and name not in new.paths and _take(patch, target, region, new)):
            # xarray leaves a source's valid range on what it derives, where it means nothing.
            coding = old.coding(name)
            checks_range = coding.has_range_beyond(new.coding(name)) and not _exceeds_its_range(
                patch, name, coding
            )
            patch.unread.update(_covered_keys(target, region))
            _write(target, region, new, coding, lossy_codecs(document), checks_range)


def _exceeds_its_range(patch: Patch, name: str, coding: Coding) -> bool:
    """Whether the stored array is seen to. A damaged or virtual chunk shows nothing."""
    try:
        return not coding.keeps_to_range(Opened.any_store(patch.base).sample(name))
    except (GridshiftError, RuntimeError, ValueError):
        return False


def _grown(patch: Patch, name: str, ends: list[int]) -> tuple[zarr.Array[Any], dict[str, Any]]:
    """The array `name`, which reaches at least to `ends`, and its document."""
    key = f"{name}/zarr.json" if patch.read_document(f"{name}/zarr.json") else f"{name}/.zarray"
    with patch.document(key) as document:
        document["shape"] = list(map(max, document["shape"], ends))
    # An absent chunk would fail the job of whoever reads the store.
    array = zarr.AsyncArray(
        cast(Any, copy.deepcopy(document)), StorePath(patch, name), {"write_empty_chunks": True}
    )
    return zarr.Array(array), document


def _covered_keys(target: zarr.Array[Any], region: Mapping[Hashable, slice]) -> list[str]:
    """The files of `target` that lie wholly in `region`."""
    axes = zip(region.values(), target.shards or target.chunks, target.shape, strict=True)
    files = [
        range(-(-span.start // edge), span.stop // edge if span.stop < end else -(-end // edge))
        for span, edge, end in axes
    ]
    key_of = target.metadata.encode_chunk_key
    return [f"{target.path}/{key_of(index)}" for index in itertools.product(*files)]


def _take(
    patch: Patch, target: zarr.Array[Any], region: Mapping[Hashable, slice], new: Opened
) -> bool:
    """Takes the new files as they are, if they are the very files that `target` needs."""
    ours, theirs = (read_document(own, f"{target.path}/zarr.json") for own in (new.store, patch))
    fields = ("data_type", "chunk_grid", "codecs", "dimension_names", "fill_value")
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
    target: zarr.Array[Any],
    region: Mapping[Hashable, slice],
    new: Opened,
    coding: Coding,
    lossy: list[Mapping[str, Any]],
    checks_range: bool,
) -> None:
    """Writes the new values in blocks of whole files, so that no two threads share a file."""
    source, source_coding = new.stored.variables[target.path], new.coding(target.path)
    shape = _block_shape(target, [source.encoding["preferred_chunks"].get(dim) for dim in region])

    def write(block: tuple[slice, ...]) -> None:
        shifted = {
            dim: slice(own.start - span.start, own.stop - span.start)
            for (dim, span), own in zip(region.items(), block, strict=True)
        }
        numbers = source.to_base_variable().isel(shifted).load().transpose(*region).values
        if not coding.is_same_as(source_coding):
            numbers = coding.convert(numbers, source_coding, checks_range)
        if lossy:
            _write_and_read_back(target, block, numbers, lossy)
        else:
            target[block] = numbers

    blocks = itertools.product(*map(_cut, region.values(), shape))
    fitting = _MAX_BYTES_AT_ONCE // (8 * math.prod(shape))
    with ThreadPoolExecutor(max(1, min(fitting, len(os.sched_getaffinity(0))))) as threads:
        list(threads.map(write, blocks))


def _write_and_read_back(
    target: zarr.Array[Any],
    block: tuple[slice, ...],
    numbers: np.ndarray,
    lossy: list[Mapping[str, Any]],
) -> None:
    """Refuses `numbers` if the `lossy` codecs spoil them, or the other numbers in their files."""
    edges = list(zip(block, target.shards or target.chunks, strict=True))
    files = tuple(
        slice(own.start // edge * edge, -(-own.stop // edge) * edge) for own, edge in edges
    )
    within = tuple(
        slice(own.start % edge, own.start % edge + own.stop - own.start) for own, edge in edges
    )
    written = np.array(target[files])
    written[within] = numbers
    target[block] = numbers
    read = np.asarray(target[files])
    if not (is_kept := are_kept(written, read, lossy)).all():
        reason = f"its filters would give back {read[~is_kept][0]}"
        raise cannot_hold(target.path, written[~is_kept][0], reason)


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
