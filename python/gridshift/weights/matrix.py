"""A sparse matrix between named dimensions."""

from __future__ import annotations

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from gridshift.errors import RequestRefused

MAX_ENTRIES = 1 << 27
"""Every reader holds a matrix, at 12 bytes an entry."""
_MAX_TAKEN = 2000
"""The most positions of one dimension that are listed in a request."""


class Entries(NamedTuple):
    """The entries of a matrix, in any order."""

    rows: np.ndarray
    columns: np.ndarray
    weights: np.ndarray


class Stencil(NamedTuple):
    """For each point, a few positions along one dimension and their weights, on the last axis."""

    positions: np.ndarray
    weights: np.ndarray


@dataclass(frozen=True, eq=False)
class Matrix:
    """Weights that turn the elements of some dimensions into those of others, both in C order."""

    old: Mapping[str, int]
    new: Mapping[str, int]
    entries: Entries
    masked: np.ndarray | None = None
    """The columns that were left out of the weights as missing, and so must have no value."""

    @classmethod
    def of_stencils(
        cls, stencils: Mapping[str, Stencil], sizes: Mapping[str, int], new: Mapping[str, int]
    ) -> Matrix:
        """The product of a stencil for each dimension. They broadcast to the shape of `new`."""
        check_size(math.prod(new.values()))
        shape = tuple(new.values())
        columns, weights = np.zeros((*shape, 1), int), np.ones((*shape, 1))
        for dim, stencil in stencils.items():
            columns = columns[..., None] * sizes[dim] + stencil.positions[..., None, :]
            weights = weights[..., None] * stencil.weights[..., None, :]
            columns, weights = columns.reshape(*shape, -1), weights.reshape(*shape, -1)
        rows = np.arange(columns.size) // columns.shape[-1]
        entries = Entries(rows, columns.ravel(), weights.ravel())
        return cls({dim: sizes[dim] for dim in stencils}, new, entries)

    def narrowed(self) -> tuple[dict[str, np.ndarray], Matrix]:
        """The positions that must be read of each old dimension, and the matrix for only those."""
        has_weight = self.entries.weights != 0
        rows, columns, weights = (array[has_weight] for array in self.entries)
        columns = columns if self.masked is None else np.append(columns, self.masked)
        indices = np.unravel_index(columns, tuple(self.old.values()))
        kept, columns = {}, np.zeros(len(columns), int)
        for (dim, size), used in zip(self.old.items(), indices, strict=True):
            needed = np.flatnonzero(np.bincount(used)) if used.size else np.zeros(1, int)
            span = np.arange(needed[0], needed[-1] + 1)
            kept[dim] = needed if len(needed) < min(len(span) / 2, _MAX_TAKEN) else span
            columns = columns * len(kept[dim]) + np.searchsorted(kept[dim], np.arange(size))[used]
        old = {dim: len(positions) for dim, positions in kept.items()}
        masked = None if self.masked is None else columns[len(rows) :]
        return kept, Matrix(old, self.new, Entries(rows, columns[: len(rows)], weights), masked)

    def compressed(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The end of each row, and the columns and the weights: compressed sparse row form."""
        (rows, columns, weights), count = self.entries, math.prod(self.new.values())
        check_size(max(len(rows), count))
        ends = np.bincount(rows, minlength=count).cumsum().astype("uint32")
        if not len(rows):  # A plan has no empty array.
            return ends, np.zeros(1, "uint32"), np.zeros(1)
        order = np.argsort(rows * math.prod(self.old.values()) + columns, kind="stable")
        return ends, columns[order].astype("uint32"), weights[order].astype("float64")


def check_size(entries: int) -> None:
    """Refuses a matrix with so many `entries` before memory is spent on it."""
    if entries > MAX_ENTRIES:
        raise RequestRefused(
            f"this takes {entries:,} weights, and there may be {MAX_ENTRIES:,}\n"
            "  Do it for a part of the result at a time."
        )


def linear(labels: np.ndarray, points: np.ndarray) -> Stencil:
    """The two of the ascending `labels` around each point. Beyond their ends, it extrapolates."""
    lower = np.clip(np.searchsorted(labels, points) - 1, 0, len(labels) - 2)
    left, right = labels[lower], labels[lower + 1]
    weights = np.stack([right - points, points - left], -1) / (right - left)[..., None]
    return Stencil(np.stack([lower, lower + 1], -1), weights)


def nearest(labels: np.ndarray, points: np.ndarray) -> Stencil:
    """The nearest of the ascending `labels` to each point. Of two, it is the lower."""
    positions = np.searchsorted(labels[:-1] / 2 + labels[1:] / 2, points)[..., None]
    return Stencil(positions, np.ones(positions.shape))


def placed(stencil: Stencil, positions: np.ndarray, is_inside: np.ndarray | bool) -> Stencil:
    """`stencil` for labels that lie at `positions`, without weights where a point is not inside."""
    weights = np.where(np.asarray(is_inside)[..., None], stencil.weights, 0)
    return Stencil(positions[stencil.positions], weights)
