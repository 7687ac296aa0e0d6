"""The chunks of a NetCDF variable, as the bytes that HDF5 stores (journal 1540).

Most often the nodes have made those bytes, and they are only read from the hidden Zarr result.
Otherwise they are encoded here, from the variable's values. Either is done by tasks for threads.
"""

from __future__ import annotations

import itertools
import math
import os
import zlib
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

Point = tuple[int, ...]
Task = Callable[[Executor], Iterable[tuple[Point, bytes]]]
"""Gives some chunks, each with the index of its first element. It may start work in the pool."""

_MAX_STORED_BYTES = 16 << 20
"""The largest chunk that a file gets unasked. The NetCDF library caches no larger one."""
_TASK_BYTES = 4 << 20
"""The size of the stored chunks that one task reads."""
_MAX_CUT_BYTES = 1 << 20
"""The largest chunk that is cut here."""
_ABSENT = 2**64 - 1
"""The offset in a shard's index of a chunk beyond the array's edge."""


class Filters(NamedTuple):
    """HDF5's deflate at a `level`, of which 0 is none, and its shuffle."""

    level: int
    shuffles: bool

    @classmethod
    def of(cls, codec: str) -> Filters:
        """The filters for a codec of the engine. Those that NetCDF lacks become its fastest."""
        name, *words = codec.split(":")
        levels = [int(word) for word in words if word.isdigit() and name in ("zlib", "gzip")]
        return cls(0 if name == "none" else next(iter(levels), 1), "noshuffle" not in words)

    def codec(self) -> str:
        """The engine's codec that does the same."""
        return f"zlib:{self.level}:{'' if self.shuffles else 'no'}shuffle" if self.level else "none"

    def apply(self, chunk: np.ndarray) -> bytes:
        """What HDF5 stores of `chunk`."""
        if self.level and self.shuffles:
            chunk = np.ascontiguousarray(chunk).view("u1").reshape(-1, chunk.itemsize).T
        flat = np.ascontiguousarray(chunk).reshape(-1).data
        return zlib.compress(flat, self.level) if self.level else bytes(flat)


@dataclass(frozen=True)
class StoredChunks:
    """The chunks of a Zarr array that are those of a variable in a file."""

    path: str
    """The array's folder in the result."""
    chunk: np.ndarray
    per_shard: np.ndarray | None
    start: np.ndarray
    stop: np.ndarray
    """The variable's part of the array. All these are along the array's dimensions."""
    order: list[int]
    """The array's axis for each of the variable's."""

    @classmethod
    def find(
        cls,
        arrays: Sequence[tuple[str, dict[str, Any]]],
        variable: xr.Variable,
        first_step: int,
        is_asked: bool,
    ) -> StoredChunks | None:
        """The chunks of `variable`, if one of `arrays` has them with their elements in that order.

        The arrays, each with its path and its document, follow each other along the variable's
        first dimension, where the variable begins at `first_step`.
        """
        for path, array in arrays:
            dims: list[Hashable] = array["dimension_names"]
            order, shape = [dims.index(dim) for dim in variable.dims], np.array(array["shape"])
            if first_step >= shape[order[0]]:
                first_step -= shape[order[0]]
                continue
            if (file := array["chunk_grid"]["configuration"].get("chunk_shape")) is None:
                break
            sharding = array["codecs"][0]["configuration"]
            chunk = np.array(sharding.get("chunk_shape", file))
            layout = sharding.get("codecs", array["codecs"])[0]["configuration"]
            stored = [axis for axis in layout.get("order", range(len(dims))) if chunk[axis] > 1]
            start = first_step * (np.arange(len(dims)) == order[0])
            stop = start + np.array([variable.sizes[dim] for dim in dims])
            is_aligned = (start % chunk == 0) & (stop <= shape) & (chunk <= stop - start)
            if (
                stored == [axis for axis in order if chunk[axis] > 1]
                and (is_aligned & ((stop % chunk == 0) | (stop == shape))).all()
                and (is_asked or chunk.prod() * variable.dtype.itemsize <= _MAX_STORED_BYTES)
            ):
                per_shard = file // chunk if "codecs" in sharding else None
                return cls(path, chunk, per_shard, start, stop, order)
            break
        return None

    def shape(self) -> list[int]:
        """The shape of a chunk in the file."""
        return [int(self.chunk[axis]) for axis in self.order]

    def tasks(self, result: str) -> Iterator[Task]:
        """Reads them from the folder `result`. A chunk that is absent or cut short is an error."""
        counts = np.ones_like(self.chunk) if self.per_shard is None else self.per_shard
        file, places = counts * self.chunk, np.argwhere(np.ones(counts)) * self.chunk
        for index in itertools.product(*map(range, self.start // file, -(-self.stop // file))):
            name = "/".join([result, self.path, "c", *map(str, index)])
            spans, corners = _spans(name, self.per_shard), places + index * file
            is_wanted = ((corners >= self.start) & (corners < self.stop)).all(axis=1)
            spans, corners = spans[is_wanted], (corners[is_wanted] - self.start)[:, self.order]
            if (spans == _ABSENT).any():
                raise OSError(f"{name} lacks a chunk")
            step = max(_TASK_BYTES // max(int(spans[:, 1].max()), 1), 1)
            for at in range(0, len(spans), step):
                yield partial(_read, name, corners[at : at + step], spans[at : at + step])


def _spans(name: str, per_shard: np.ndarray | None) -> np.ndarray:
    """The offset and the length of each chunk in the file `name`."""
    if per_shard is None:
        return np.array([[0, os.path.getsize(name)]], "u8")
    count = 2 * int(per_shard.prod())
    # A shard ends with its index, and a checksum of four bytes.
    offset = os.path.getsize(name) - 8 * count - 4
    return np.fromfile(name, "<u8", count, offset=offset).reshape(-1, 2)


def _read(
    name: str, corners: np.ndarray, spans: np.ndarray, _: Executor
) -> list[tuple[Point, bytes]]:
    chunks = []
    with open(name, "rb", buffering=0) as file:
        for offset, length in spans.tolist():
            file.seek(offset)
            chunks.append(file.read(length))
    if sum(map(len, chunks)) != spans[:, 1].sum():
        raise OSError(f"{name} is cut short")
    return list(zip(map(tuple, corners.tolist()), chunks, strict=True))


def shape_within(block: Sequence[int], element_bytes: int) -> list[int]:
    """The shape of a chunk that divides `block`, and is small enough."""
    shape = list(block)
    while math.prod(shape) * element_bytes > _MAX_CUT_BYTES:
        longest = max(shape)
        shape[shape.index(longest)] //= next(n for n in itertools.count(2) if longest % n == 0)
    return shape


def encoding_tasks(values: Any, chunk: Sequence[int], filters: Filters) -> Iterator[Task]:
    """Encodes the Dask array `values`, about one of its blocks at a time."""
    block = [
        -(-own // length) * length for own, length in zip(values.chunksize, chunk, strict=True)
    ]

    def encoded(corner: Point, part: np.ndarray) -> tuple[Point, bytes]:
        if (lacking := np.subtract(chunk, part.shape)).any():
            part = np.pad(part, [(0, count) for count in lacking])
        return corner, filters.apply(part)

    def encode(
        origin: Point, box: tuple[slice, ...], pool: Executor
    ) -> Iterable[tuple[Point, bytes]]:
        held = values[box].compute(scheduler="synchronous")
        corners, parts = zip(*_boxes(held.shape, chunk), strict=True)
        return pool.map(encoded, map(tuple, np.add(origin, corners)), map(held.__getitem__, parts))

    return (partial(encode, *box) for box in _boxes(values.shape, block))


def _boxes(shape: Sequence[int], step: Sequence[int]) -> Iterator[tuple[Point, tuple[slice, ...]]]:
    for corner in itertools.product(*map(range, itertools.repeat(0), shape, step)):
        yield corner, tuple(map(slice, corner, np.add(corner, step).tolist()))
