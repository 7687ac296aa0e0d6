"""Finds which stored elements a lazy xarray variable holds, or that it may hold anything else.

A variable keeps `encoding["source"]` through changes of its values, so that proves nothing. Here
its lazy wrappers are unwrapped, and its Dask graph is run on stand-ins that can only be sliced and
concatenated. Whatever is not recognised raises `NotFromFiles` (journal 126).
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, NoReturn

import numpy as np
import xarray as xr
from xarray.backends import BackendArray

_LEAF_LAYER = "original-"
_MOVING_LAYERS = (_LEAF_LAYER, "open_dataset-", "xarray-", "getitem-", "concatenate-", "rechunk-")
"""The Dask layers that only move elements. No graph with any other is run."""
_TRANSPARENT_WRAPPERS = (
    "MemoryCachedArray",
    "CopyOnWriteArray",
    "ImplicitToExplicitIndexingAdapter",
    "DaskIndexingAdapter",
)


class NotFromFiles(Exception):
    """Says why a variable cannot be read from files."""


@dataclass(frozen=True, eq=False)
class Leaf:
    """A variable in one file or Zarr store."""

    backend: Any
    decoding: tuple[str, ...]
    """What xarray does to the stored numbers."""


@dataclass(frozen=True)
class Piece:
    """A box of a leaf's elements, and where it lies in an array."""

    leaf: Leaf
    index: tuple[int | range, ...]
    """For each of the leaf's axes. An integer drops the axis."""
    position: tuple[int, ...]

    @property
    def ranges(self) -> list[range]:
        return [along for along in self.index if isinstance(along, range)]

    def moved(self, by: Sequence[int]) -> Piece:
        return replace(self, position=tuple(a + b for a, b in zip(self.position, by, strict=True)))

    def select(self, key: Sequence[int | range]) -> Piece | None:
        """What is left of the piece in `array[key]`."""
        wanted, positions = iter(key), iter(self.position)
        index: list[int | range] = []
        position = []
        for own in self.index:
            if isinstance(own, int):
                index.append(own)
                continue
            at, start = next(wanted), next(positions)
            span = range(at, at + 1) if isinstance(at, int) else at
            if not (kept := own[max(span.start - start, 0) : max(span.stop - start, 0)]):
                return None
            index.append(kept[0] if isinstance(at, int) else kept)
            position += [] if isinstance(at, int) else [max(start - at.start, 0)]
        return Piece(self.leaf, tuple(index), tuple(position))


class _Mosaic:
    """A duck array of pieces, which has no values."""

    def __init__(self, shape: Sequence[int], dtype: np.dtype[Any], pieces: list[Piece]) -> None:
        self.shape, self.ndim, self.dtype, self.pieces = tuple(shape), len(shape), dtype, pieces

    def __getitem__(self, key: tuple[Any, ...]) -> _Mosaic:
        key = (*key, *[slice(None)] * (self.ndim - len(key)))
        if not all(isinstance(index, int | np.integer | slice) for index in key):
            raise NotFromFiles("it is indexed by a list or an array")
        spans = [range(length)[it] for length, it in zip(self.shape, key, strict=True)]
        if any(isinstance(span, range) and span.step != 1 for span in spans):
            raise NotFromFiles("it is sliced with a step")
        pieces = [kept for piece in self.pieces if (kept := piece.select(spans))]
        return _Mosaic([len(span) for span in spans if isinstance(span, range)], self.dtype, pieces)

    def __array_function__(self, function: Any, _: Any, args: Any, kwargs: Any) -> _Mosaic:
        if function is not np.concatenate or not all(isinstance(part, _Mosaic) for part in args[0]):
            self.__array__()
        axis, pieces = kwargs.get("axis", args[1] if args[1:] else 0), []
        ends = list(itertools.accumulate((part.shape[axis] for part in args[0]), initial=0))
        for part, start in zip(args[0], ends, strict=False):
            by = [start * (other == axis) for other in range(self.ndim)]
            pieces += [piece.moved(by) for piece in part.pieces]
        shape = [ends[-1] if other == axis else it for other, it in enumerate(self.shape)]
        return _Mosaic(shape, self.dtype, pieces)

    def __array__(self, *_: Any, **__: Any) -> NoReturn:
        raise NotFromFiles("its values are computed")

    __array_ufunc__ = None


def pieces(variable: xr.Variable) -> list[Piece]:
    """The pieces that together make up `variable`."""
    return _unwrap(variable._data).pieces


def _unwrap(array: Any) -> _Mosaic:
    """What xarray's lazy wrappers select of a backend's array, or of a Dask array."""
    dtype, decoding, keys = array.dtype, [], []
    while not isinstance(array, BackendArray) and not hasattr(array, "__dask_graph__"):
        name = type(array).__name__
        if not type(array).__module__.startswith("xarray.") or not hasattr(array, "array"):
            raise NotFromFiles("it is in memory")
        if name == "LazilyIndexedArray":
            keys.append(array.key.tuple)
        elif name == "_ElementwiseFunctionArray":
            decoding.append(_describe(array.func))
        elif name not in _TRANSPARENT_WRAPPERS:
            decoding.append(name)
        array = array.array
    shape = array.shape
    if isinstance(array, BackendArray):
        found = [Piece(Leaf(array, tuple(decoding)), tuple(map(range, shape)), (0,) * len(shape))]
    elif decoding:
        raise NotFromFiles("its values are computed")
    else:
        found = list(_trace(array))
    return functools.reduce(_Mosaic.__getitem__, reversed(keys), _Mosaic(shape, dtype, found))


def _describe(function: Any) -> str:
    if isinstance(function, functools.partial):
        return repr((function.func, function.args, function.keywords))
    return repr(function)


def _trace(array: Any) -> Iterator[Piece]:
    from dask.core import flatten
    from dask.local import get_sync

    layers = array.__dask_graph__().layers
    if not all(name.startswith(_MOVING_LAYERS) for name in layers):
        raise NotFromFiles("its values are computed")
    sources = array.__dask_graph__().dependencies
    if not all(sources[name] or name.startswith(_LEAF_LAYER) for name in layers):
        # Such a layer has no stand-in, so running it would load all its values.
        raise NotFromFiles("its Dask graph holds its arrays, as with inline_array=True")
    leaves = {name: _unwrap(layers[name][name]) for name in layers if name.startswith(_LEAF_LAYER)}
    if (whole := leaves.get(_LEAF_LAYER + array.name)) and whole.shape == array.shape:
        yield from whole.pieces  # A large archive has too many tasks to run them for nothing.
        return
    keys = list(flatten(array.__dask_keys__()))
    try:
        blocks = get_sync(dict(array.__dask_graph__().cull(set(keys))) | leaves, keys)
    except NotFromFiles:
        raise
    except Exception as error:  # A task did more to a stand-in than slice or concatenate it.
        raise NotFromFiles("its values are computed") from error
    starts = [list(itertools.accumulate(lengths, initial=0)) for lengths in array.chunks]
    for (_, *numbers), block in zip(keys, blocks, strict=True):
        if not isinstance(block, _Mosaic) or block.dtype != array.dtype:
            raise NotFromFiles("its values are computed")
        by = [own[number] for own, number in zip(starts, numbers, strict=True)]
        yield from (piece.moved(by) for piece in block.pieces)
