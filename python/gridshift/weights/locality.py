"""Checks weights that name no grid, by the distances of the cells that they link (journal 2503)."""

from __future__ import annotations

import itertools
from collections.abc import Iterator

import numpy as np

from gridshift.errors import RequestRefused
from gridshift.weights.grids import Grid
from gridshift.weights.matrix import Entries

MAX_CENTROID_OFFSET = 0.2
"""In cells of the source. A conservative mean is off centre where labels are, or cells are cut."""
MAX_BILINEAR_OFFSET = 0.01
_SAMPLES = 4096
_SHORTER = 0.7
"""Another order of cells is the weights' own if it shortens their links to this share."""
_MIN_T_STATISTIC = 4.0
"""A paired t-test keeps the links of a small matrix from being shorter by chance."""
_MIN_CELLS = 16
_MOST = 0.8
_MAX_LINK_OFFSET = 0.6
"""In cells of the source. The nearest centre is at most half a cell away."""


def unit_vectors(lat: np.ndarray, lon: np.ndarray) -> np.ndarray:
    """The points of the unit sphere at these degrees, with x, y and z along a new last axis."""
    lat, lon = np.deg2rad(lat), np.deg2rad(lon)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], -1)


def spacing(grid: Grid) -> float:
    """The usual distance between neighbours on the unit sphere, along the grid's coarser axis."""
    shape = tuple(grid.sizes.values())
    cells, distances = np.unravel_index(_sample(int(np.prod(shape))), shape), []
    for axis, size in enumerate(shape):
        beside = (*cells[:axis], abs(cells[axis] - 1) % size, *cells[axis + 1 :])
        lengths = _lengths(_points(grid, cells), _points(grid, beside))
        distances.append(float(np.median(lengths)) if size > 1 else 2.0)
    return max(distances)


def check_links(entries: Entries, source: Grid, target: Grid, are_sizes_known: bool) -> None:
    """Refuses weights that link nearer cells once either grid is flipped, rolled or transposed.

    Unless the grids are known to have the weights' sizes, the links must also be short.
    """
    links = np.flatnonzero(entries.weights)
    if len(links) < 2:
        return
    links = links[_sample(len(links))]
    old, *other_old = _in_each_order(source, entries.columns[links])
    new, *other_new = _in_each_order(target, entries.rows[links])
    lengths = _lengths(old, new)
    for described, others, ends in ("array", other_old, new), ("target", other_new, old):
        if any(_are_shorter(_lengths(points, ends), lengths) for points in others):
            raise RequestRefused(
                "the weights are for another grid: they would link nearer cells if the "
                f"{described} were flipped, transposed, or rolled by half of its columns\n"
                "  Put the coordinates of both grids in their order, or make them anew."
            )
    if not are_sizes_known and np.median(lengths) > 2.5 * spacing(source) + 0.75 * spacing(target):
        raise RequestRefused(
            f"the weights are for another grid: they use only {entries.columns.max() + 1:,} cells "
            f"of {source.sizes} and {entries.rows.max() + 1:,} of {target.sizes}, and link "
            "distant ones\n  Make them anew. If they are right, pass them as a sparse matrix."
        )


def check_centres(entries: Entries, source: Grid, target: Grid, max_offset: float) -> None:
    """Refuses weights that take nearly every new cell from old ones to the same side of it.

    The centroid of each new cell's weights must also lie within `max_offset` old cells of it.
    """
    rows = np.flatnonzero(np.bincount(entries.rows[entries.weights != 0]))
    if len(rows) < _MIN_CELLS:
        return
    rows = np.sort(
        rows[_sample(len(rows))[: max(_MIN_CELLS, 2**18 * len(rows) // len(entries.rows))]]
    )
    links = np.flatnonzero(np.isin(entries.rows, rows) & (entries.weights != 0))
    links = links[np.argsort(entries.rows[links], kind="stable")]
    firsts, weights = np.searchsorted(entries.rows[links], rows), abs(entries.weights[links])
    shape = tuple(source.sizes.values())
    cells = np.unravel_index(entries.columns[links], shape)
    old = _points(source, cells)
    new = _points(target, np.unravel_index(entries.rows[links], tuple(target.sizes.values())))
    first_old = old[firsts[np.searchsorted(rows, entries.rows[links])]]
    widths = np.maximum.reduceat(_lengths(old, first_old), firsts)
    is_local = widths < 4 * spacing(source) + 2 * spacing(target)
    # On a sphere, the centroid of a wide cell lies off its middle.
    curvature = widths**2 / np.hypot(*new[firsts, :2].T).clip(1e-9)
    for axis, size in enumerate(shape if len(shape) == 2 else ()):
        at = cells[axis]
        step = _points(source, (*cells[:axis], (at + 1) % size, *cells[axis + 1 :])) - old
        length = np.linalg.norm(step, axis=-1).clip(1e-12)
        offsets = ((old - new) * step).sum(-1) / length**2  # In cells of the source.
        low, high = np.minimum.reduceat(at, firsts), np.maximum.reduceat(at, firsts)
        # At the source's edge a cell may be partly covered, or extrapolated.
        counts = is_local & (low > 0) & (high < size - 1)
        is_mean = (low < high) & (np.maximum.reduceat(weights, firsts) < 1)
        for aside in (offsets, -offsets) if counts.sum() >= _MIN_CELLS else ():
            centroids = np.add.reduceat(aside * weights, firsts) / np.add.reduceat(weights, firsts)
            is_off = is_mean & (centroids > max_offset + curvature / length[firsts])
            is_off |= np.minimum.reduceat(aside, firsts) > _MAX_LINK_OFFSET
            if is_off[counts].mean() > _MOST:
                raise RequestRefused(
                    "the weights are for another grid: they take the new cells from old ones that "
                    f"are {np.median(centroids[counts]):.2g} cells away along "
                    f"{[*source.sizes][axis]}\n  Make them anew."
                )


def _sample(count: int) -> np.ndarray:
    """Some of the numbers below `count`, and the same ones each time."""
    return np.random.default_rng(0).choice(count, min(count, _SAMPLES), replace=False)


def _points(grid: Grid, cells: tuple[np.ndarray, ...]) -> np.ndarray:
    lat, lon = np.broadcast_arrays(*grid.centres())
    return unit_vectors(lat[cells], lon[cells])


def _in_each_order(grid: Grid, numbers: np.ndarray) -> Iterator[np.ndarray]:
    """The cells with these `numbers`: first as `grid` counts them, and then as its copies might."""
    shape = tuple(grid.sizes.values())
    by_rows, by_columns = np.unravel_index(numbers, shape), np.unravel_index(numbers, shape, "F")
    each: list[tuple[np.ndarray, ...]] = []
    for cells, shift in itertools.product([by_rows, by_columns], [0, shape[-1] // 2]):
        cells = (*cells[:-1], (cells[-1] + shift) % shape[-1])
        each += itertools.product(*((at, -1 - at) for at in cells))
    return iter(_points(grid, tuple(np.stack(each, 1))))


def _lengths(starts: np.ndarray, ends: np.ndarray) -> np.ndarray:
    """The chords. A cell without coordinates counts as far away."""
    return np.asarray(np.nan_to_num(np.linalg.norm(starts - ends, axis=-1), nan=2.0))


def _are_shorter(lengths: np.ndarray, others: np.ndarray) -> bool:
    gains = others - lengths
    is_significant = gains.mean() * np.sqrt(len(gains)) > _MIN_T_STATISTIC * gains.std(ddof=1)
    return bool(is_significant and lengths.mean() < _SHORTER * others.mean())
