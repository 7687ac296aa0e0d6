"""Lazy concatenation of arrays, and a lazy mask of the chunks that are present."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np

Key = tuple[slice, ...]
"""For each axis a slice with a start, a stop, and a positive step."""


class Readable(Protocol):
    """The part of `zarr.Array`'s interface that this package uses."""

    @property
    def shape(self) -> tuple[int, ...]: ...
    @property
    def dtype(self) -> np.dtype[Any]: ...
    def __getitem__(self, key: Key, /) -> Any: ...


@dataclass(frozen=True)
class ConcatPart:
    """The indices `run` of `array`, along the axis of a `ConcatArray`."""

    array: Readable
    run: range


class ConcatArray:
    """Arrays concatenated along one axis. A read touches only the parts that it overlaps."""

    def __init__(self, parts: Sequence[ConcatPart], axis: int) -> None:
        self._parts = parts
        self._axis = axis
        self._starts = np.cumsum([0, *(len(part.run) for part in parts)])
        self.dtype = parts[0].array.dtype
        self.shape = _replaced(parts[0].array.shape, axis, int(self._starts[-1]))

    def __getitem__(self, key: Key) -> np.ndarray:
        along = key[self._axis]
        wanted = np.arange(along.start, along.stop, along.step)
        bounds = np.searchsorted(wanted, self._starts)
        out = np.empty([len(range(k.start, k.stop, k.step)) for k in key], self.dtype)
        for index in np.flatnonzero(np.diff(bounds)).tolist():
            part, first, stop = self._parts[index], bounds[index], bounds[index + 1]
            there = wanted[first:stop] - self._starts[index] + part.run.start
            run = slice(int(there[0]), int(there[-1]) + 1, along.step)
            here = (slice(None),) * self._axis + (slice(first, stop),)
            out[here] = part.array[_replaced(key, self._axis, run)]
        return out


class Presence:
    """For each element of an array, whether the file that holds it is there."""

    dtype = np.dtype(bool)

    def __init__(
        self, shape: Sequence[int], lengths: Sequence[Sequence[int]], files: Sequence[Sequence[int]]
    ) -> None:
        self.shape = tuple(shape)
        self._stops = [np.cumsum(axis) for axis in lengths]
        self._present = np.zeros([len(axis) for axis in lengths], bool)
        for index in files:
            self._present[tuple(index)] = True

    def __getitem__(self, key: Key) -> np.ndarray:
        files = [
            np.searchsorted(stops, np.arange(k.start, k.stop, k.step), side="right")
            for stops, k in zip(self._stops, key, strict=True)
        ]
        return self._present[np.ix_(*files)]


def _replaced(items: tuple[Any, ...], index: int, item: Any) -> tuple[Any, ...]:
    return (*items[:index], item, *items[index + 1 :])
