"""The bounds of a coordinate's cells (CF conventions, section 7.1; journal 2501).

The planner carries bounds through selections and arithmetic. Where Python sends new labels, it
sends their bounds too.
"""

from __future__ import annotations

import contextlib
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from gridshift.errors import RequestRefused
from gridshift.plain import AnyDataset, AnyVariable

_ROUNDING = 0.05
"""Rounding may move a label by this share of its cell's width."""


@dataclass(frozen=True, eq=False)
class Bounds:
    """The two edges of each cell of a coordinate that has at most one dimension."""

    name: str
    side_dim: str
    pairs: np.ndarray
    """A row for each cell. Numbers are NaN where a cell's edges are unknown."""

    @property
    def are_numbers(self) -> bool:
        return self.pairs.dtype.kind in "iuf"

    @property
    def rounding(self) -> float:
        """How far apart two numbers may be that label the same cell."""
        widths = abs(np.diff(self.pairs.astype(float))).ravel()
        return _ROUNDING * float(np.nan_to_num(np.fmin.reduce(widths)))

    def enclose_any(self, numbers: np.ndarray) -> np.ndarray:
        """For each cell, whether any of `numbers` lies in it, or on its edge."""
        (starts, ends), numbers = np.sort(self.pairs.astype(float)).T, np.sort(numbers)
        return np.asarray(numbers.searchsorted(ends, "right") > numbers.searchsorted(starts))

    def at(self, positions: np.ndarray) -> Bounds | None:
        """The bounds of the cells at `positions`, where -1 stands for a new cell."""
        is_new = positions < 0
        if not is_new.any():
            return replace(self, pairs=self.pairs[positions])
        if is_new.all() or not self.are_numbers:
            return None
        return replace(self, pairs=np.where(is_new[:, None], np.nan, self.pairs[positions]))

    def relabelled(self, old: np.ndarray, new: np.ndarray) -> Bounds | None:
        """The bounds once the `old` labels are `new`. None if those are no longer in the cells.

        Cells follow labels that move by whole turns, that all move alike, or that change sign.
        """
        old, new, candidates = old.reshape(-1, 1), new.reshape(-1, 1), [self.pairs]
        if self.are_numbers != (new.dtype.kind in "iuf"):
            return None
        is_displaced = False
        if self.are_numbers:
            moves = new.astype(float) - old
            turns = 360 * np.round(moves / 360)
            candidates.append(self.pairs + turns)
            if np.ptp((moves - moves[0] + 180) % 360) < 0.001:
                candidates.append(self.pairs + moves)
                is_displaced = abs(moves - turns).min() > self.rounding
            if np.allclose(new, -old.astype(float)):
                candidates.append(-self.pairs.astype(float))
        for number, pairs in enumerate(candidates):
            with contextlib.suppress(TypeError):  # Such as dates of two calendars.
                if (self._exclude(pairs, new) & ~self._exclude(self.pairs, old)).any():
                    continue
                if is_displaced and number < 2:  # Either the labels or the cells were misplaced.
                    return None
                is_other_grid = number == 0 and self._may_label_other_cells(old, new)
                return None if is_other_grid else replace(self, pairs=pairs)
        return None

    def _may_label_other_cells(self, old: np.ndarray, new: np.ndarray) -> bool:
        """Whether `new` labels that lie in these cells may be those of others (journal 3488)."""
        low, high = np.hsplit(np.sort(self.pairs), 2)
        is_lagged = ((old == low) & (new == high) | (old == high) & (new == low)) & (low != high)
        if is_lagged.any() or len(np.unique(old)) < len(np.unique(new)):
            return True
        if not self.are_numbers or (abs(new.astype(float) - old) <= self.rounding).all():
            return False
        # The cells that were nearest to a coarser grid's have gaps between them.
        gaps = np.sort(low.ravel())[1:] - np.sort(high.ravel())[:-1].astype(float)
        return bool((gaps > self.rounding).any())

    def _exclude(self, pairs: np.ndarray, labels: np.ndarray) -> np.ndarray:
        low, high = np.hsplit(np.sort(pairs), 2)
        slack = (high - low) * (_ROUNDING if self.are_numbers else 0)
        return np.asarray((labels < low - slack) | (labels > high + slack))

    def of_blocks(self, labels: np.ndarray, firsts: np.ndarray, end: int) -> Bounds:
        """The bounds of blocks of cells, which begin at `firsts`. The last stops before `end`."""
        pairs, labels = self.pairs[:end].astype(float), labels[:end, None]
        turns = np.round((pairs - labels) / 360)  # The cell at 0 degrees may run from 359 to 1.
        is_outside = np.prod(pairs - labels, axis=1) > 0
        pairs = np.sort(pairs - 360 * turns * is_outside[:, None])
        edges = [np.minimum.reduceat(pairs[:, 0], firsts), np.maximum.reduceat(pairs[:, 1], firsts)]
        return replace(self, pairs=np.stack(edges, -1))


def joined(parts: Sequence[Bounds | None], lengths: Sequence[int]) -> Bounds | None:
    """The bounds of coordinates with these `lengths`, one after another."""
    if not (known := [part for part in parts if part]):
        return None
    if len({"f" if part.are_numbers else part.pairs.dtype.kind for part in known}) > 1:
        return None
    is_known = np.repeat([part is not None for part in parts], lengths)
    together = replace(known[0], pairs=np.concatenate([part.pairs for part in known]))
    return together.at(np.where(is_known, is_known.cumsum() - 1, -1))


def bounds_of(dataset: AnyDataset, coordinate: Hashable) -> Bounds | None:
    """The bounds of a `coordinate` of at most one dimension, as CF or xESMF stores them."""
    labels = dataset.variables[coordinate]
    named = labels.attrs.get("bounds") or labels.encoding.get("bounds")
    for name in (str(named), f"{coordinate}_b"):
        if (edges := dataset.variables.get(name)) is None:
            continue
        sides = [axis for axis, dim in enumerate(edges.dims) if dim not in labels.dims]
        if len(sides) == edges.ndim - labels.ndim and edges.size == 2 * labels.size:
            side = max(sides, key=edges.shape.__getitem__)
            pairs = np.moveaxis(edges.values, side, -1).reshape(-1, 2)
            return Bounds(name, str(edges.dims[side]), pairs)
        if (between := _between_edges(labels, edges)) is None:
            if name != named and edges.ndim == 1 and edges.size > labels.size + 1:
                return None  # They are left over from a finer grid.
            raise RequestRefused(
                f"{name} does not hold two bounds for each {coordinate}\n  Drop it."
            )
        return Bounds(f"{coordinate}_bnds", "bnds", between)
    return None


def usable_bounds(dataset: AnyDataset, coordinates: Iterable[Hashable]) -> dict[Hashable, Bounds]:
    """The bounds of those `coordinates` that have two for each label."""
    found = {}
    for name in coordinates:
        with contextlib.suppress(RequestRefused):
            is_plain = name in dataset.variables and dataset.variables[name].ndim < 2
            if is_plain and (bounds := bounds_of(dataset, name)):
                found[name] = bounds
    return found


def _between_edges(labels: AnyVariable, edges: AnyVariable) -> np.ndarray | None:
    """The two `edges` around each label. A selection of labels leaves the edges as they were."""
    if edges.ndim != 1 or edges.size <= labels.size:
        return None
    if edges.dtype.kind not in "iuf" or labels.dtype.kind not in "iuf":
        return None
    centres, ends = labels.values.ravel().astype(float), edges.values.astype(float)
    if len({*np.sign(np.diff(ends))}) > 1:
        ends = np.unwrap(ends, period=360)
    pairs = np.stack([ends[:-1], ends[1:]], -1)
    if len(pairs) == len(centres) and np.allclose(centres.clip(*np.sort(pairs).T), centres):
        return pairs
    ends = np.sort(ends)
    turns = 360 * ((centres - ends[0]) // 360)
    cells = np.searchsorted(ends, centres - turns, "right") - 1
    if cells.max() >= len(pairs) or len({*cells}) < len(cells):
        return None
    # Labels that all skip cells may be those of blocks, which xarray's coarsen makes.
    if len(cells) > 1 and np.diff(np.sort(cells)).min() > 1:
        return None
    return np.asarray(np.stack([ends[cells], ends[cells + 1]], -1) + turns[:, None])
