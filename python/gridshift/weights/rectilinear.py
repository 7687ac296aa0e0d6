"""The weights that regrid from a rectilinear grid (journal 1622).

Cells are bounded by meridians and parallels. So an overlap is one along each axis multiplied, and
there is a small matrix for each.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridshift.errors import RequestRefused
from gridshift.weights.grids import Grid
from gridshift.weights.holes import holes
from gridshift.weights.matrix import Entries, Matrix, Stencil, check_size, linear, nearest, placed

_SLIVER_DEGREES = 1e-9
"""A smaller overlap is a rounding error of two equal edges."""
_SLACK_DEGREES = 2e-5
"""A point is inside a grid if rounding to float32 explains why it is not."""
_COVERED_SHARE = 0.999
"""A cell of which the source covers this much lacks the rest only by the rounding of edges."""


class _Axis(NamedTuple):
    """The distinct centres along one axis, ascending."""

    centres: np.ndarray
    positions: np.ndarray
    """Where the array has each centre first."""
    ranks: np.ndarray
    """For each element of the array, the index of its centre."""
    has_lone_rows: bool
    is_periodic: bool = False

    def closed(self) -> _Axis:
        """Longitudes with their first once more at the end, one turn further."""
        return self._replace(
            centres=np.append(self.centres, self.centres[0] + 360),
            positions=np.append(self.positions, self.positions[0]),
        )

    def holes(self) -> np.ndarray:
        """For each centre, whether any are left out before the next, or it is the last."""
        if not self.is_periodic:
            return np.append(holes(self.centres, self.has_lone_rows), True)
        three_turns = np.concatenate([self.centres - 360, self.centres, self.centres + 360])
        return holes(three_turns, self.has_lone_rows)[len(self.centres) : 2 * len(self.centres)]

    def turned(self, longitudes: np.ndarray) -> np.ndarray:
        """`longitudes` in the turn that begins at the first centre."""
        turns = np.floor((longitudes - self.centres[0] + _SLACK_DEGREES) / 360)
        return np.asarray(longitudes - 360 * turns)


def _axes(grid: Grid, described: str) -> tuple[_Axis, _Axis]:
    """The latitudes and the longitudes of `grid`. Those begin after their widest gap."""
    if not grid.is_rectilinear:
        raise RequestRefused(
            f"{described} is not rectilinear: {grid.lat_name} lies along {grid.lat.dims}, and "
            f"{grid.lon_name} along {grid.lon.dims}\n"
            "  Make weights with ESMF, xESMF or CDO, and pass those."
        )
    lat, lon = (centres.ravel() for centres in grid.centres())
    if not (np.isfinite(lon).all() and np.isfinite(lat).all()) or len(set(lat)) < len(lat):
        raise RequestRefused(f"{described} has coordinates that are missing, or a latitude twice")
    centres, positions, ranks = np.unique(lon.round(9) % 360, True, True)
    gaps = np.diff(centres, prepend=centres[-1] - 360)
    first = int(gaps.argmax())
    is_periodic = len(gaps) > 1 and bool(gaps[first] <= 1.5 * np.sort(gaps)[-2])
    positions = np.roll(positions, -first)
    around = _Axis(
        lon[positions], positions, (ranks - first) % len(gaps), grid.has_lone_rows, is_periodic
    )
    return _Axis(*np.unique(lat, True, True), grid.has_lone_rows), around._replace(
        centres=around.turned(around.centres)
    )


def _stored_cells(grid: Grid, described: str) -> list[tuple[_Axis, np.ndarray]]:
    """Each axis of `grid`, with the lower and the upper bound of its distinct cells, or NaN."""
    lat, lon = _axes(grid, described)
    south_north = np.sort(grid.bounds(grid.lat_name)[lat.positions]).clip(-90, 90)
    west_east = grid.bounds(grid.lon_name)[lon.positions]
    if len(west_east) == 1 and np.ptp(west_east) == 360:  # A zonal mean, with any label.
        west_east = lon.centres[:, None] + [-180, 180]
    west_east = np.sort(west_east - 360 * np.round((west_east - lon.centres[:, None]) / 360))
    cells = [(lat, south_north), (lon, west_east)]
    for (axis, edges), name in zip(cells, (grid.lat_name, grid.lon_name), strict=True):
        if (abs(axis.centres.clip(edges[:, 0], edges[:, 1]) - axis.centres) > 0.001).any():
            raise RequestRefused(f"the bounds of {name} in {described} do not enclose its labels")
    return cells


def _cells(grid: Grid, described: str) -> list[tuple[_Axis, np.ndarray]]:
    """Like `_stored_cells`. A cell without bounds ends at its neighbour's, or else halfway."""
    cells = _stored_cells(grid, described)
    for (axis, edges), is_latitude in zip(cells, (True, False), strict=True):
        if not (is_unknown := np.isnan(edges).any(1)).any():
            continue
        guessed = _halfway(axis, described)
        if is_latitude:  # A Gaussian grid's last row is three quarters of a step from the pole.
            reaches_pole = 90 - abs(guessed) < 0.4 * np.diff(guessed)
            reaches_pole.flat[1:-1] = False
            guessed = np.where(reaches_pole, np.copysign(90, guessed), guessed)
        guessed[1:, 0] = np.where(is_unknown[:-1], guessed[1:, 0], edges[:-1, 1])
        guessed[:-1, 1] = np.where(is_unknown[1:], guessed[:-1, 1], edges[1:, 0])
        if (is_unknown & (guessed[:, 1] <= guessed[:, 0])).any():
            raise RequestRefused(
                f"the bounds of some cells of {described} leave no room for the others\n"
                "  Drop the bounds with drop_vars."
            )
        edges[is_unknown] = guessed[is_unknown]
    return cells


def _single_row(described: str) -> RequestRefused:
    return RequestRefused(
        f"{described} has a single row or column, so the size of its cells is unknown\n"
        "  Give its coordinates CF bounds."
    )


def _halfway(axis: _Axis, described: str) -> np.ndarray:
    """The edges of cells that meet halfway between their centres."""
    if len(centres := axis.centres) < 2:
        raise _single_row(described)
    for at in np.flatnonzero(axis.holes()[: None if axis.is_periodic else -1])[:1]:
        start, end = axis.closed().centres[at : at + 2]
        raise RequestRefused(
            f"{described} has a hole from {start:g} to {end:g} degrees, "
            "so the size of its cells is unknown\n"
            "  Mask cells with where, and do not drop them. Or give its coordinates CF bounds."
        )
    beyond = [2 * centres[0] - centres[1], 2 * centres[-1] - centres[-2]]
    before, after = [centres[-1] - 360, centres[0] + 360] if axis.is_periodic else beyond
    edges = (np.append(before, centres) + np.append(centres, after)) / 2
    return np.stack([edges[:-1], edges[1:]], -1)


class _Extent(NamedTuple):
    """Where an axis has data: between its centres but for holes, and to the edges of its cells."""

    centres: np.ndarray
    ends_part: np.ndarray
    """For each centre, whether a hole or the grid's end follows."""
    edges: np.ndarray

    @classmethod
    def of(cls, axis: _Axis, bounds: np.ndarray) -> _Extent:
        steps, ends_part = np.diff(axis.closed().centres), axis.holes()
        gaps = np.append(bounds[1:, 0], bounds[0, 0] + 360) - bounds[:, 1]
        ends_part &= ~(gaps < 0.01 * steps)
        inner = np.where(ends_part, np.nan, steps)
        widths = np.fmin(inner, np.roll(inner, 1))
        widths[np.isnan(widths)] = np.fmin.reduce(inner)
        # Thinning a grid by a fraction leaves out single rows, which points may bridge.
        is_bridged = steps < 2.5 * np.fmin(widths, np.roll(widths, -1))
        is_bridged[-1] &= axis.is_periodic
        ends_part &= ~is_bridged
        guessed = axis.centres[:, None] + widths[:, None] * [-0.5, 0.5]
        return cls(axis.centres, ends_part, np.where(np.isnan(bounds), guessed, bounds))

    def surrounds(self, points: np.ndarray) -> np.ndarray:
        """Whether each point is on a centre, or between two that are neighbours."""
        before = np.searchsorted(self.centres, points + _SLACK_DEGREES, "right") - 1
        is_on_centre = abs(points - self.centres[before]) <= _SLACK_DEGREES
        return np.asarray((before >= 0) & (is_on_centre | ~self.ends_part[before]))

    def covers(self, points: np.ndarray) -> np.ndarray:
        """Whether each point is in a cell. Longitudes are in the turn after the first centre."""
        before = np.searchsorted(self.centres, points, "right") - 1
        starts = np.append(self.edges[:, 0], self.edges[0, 0] + 360)
        is_in_earlier = (before >= 0) & (points <= self.edges[before, 1] + _SLACK_DEGREES)
        is_in_later = points >= starts[before + 1] - _SLACK_DEGREES
        return np.asarray(self.surrounds(points) | is_in_earlier | is_in_later)


def _extents(grid: Grid) -> list[_Extent]:
    """The extents of the latitudes and the longitudes. Points can do without faulty bounds."""
    described = "the array's grid"
    cells = [(axis, np.full((len(axis.centres), 2), np.nan)) for axis in _axes(grid, described)]
    with contextlib.suppress(RequestRefused):
        cells = _stored_cells(grid, described)
    return [_Extent.of(axis, bounds) for axis, bounds in cells]


def _overlaps(
    old: np.ndarray, positions: np.ndarray, new: np.ndarray, size: Callable[..., np.ndarray]
) -> Entries:
    """The `size` of what each `new` cell shares with the ascending `old` ones at `positions`."""
    first = np.searchsorted(np.maximum.accumulate(old[:, 1]), new[:, 0])
    ends = np.searchsorted(np.minimum.accumulate(old[::-1, 0])[::-1], new[:, 1])
    counts = (ends - first).clip(0)
    check_size(counts.sum())
    rows = np.repeat(np.arange(len(new)), counts)
    cells = np.arange(len(rows)) + np.repeat(first - counts.cumsum() + counts, counts)
    lower, upper = np.maximum(old[cells, 0], new[rows, 0]), np.minimum(old[cells, 1], new[rows, 1])
    weights = np.where(upper - lower > _SLIVER_DEGREES, size(lower, upper), 0)
    return Entries(rows, positions[cells], weights)


def _band_area(south: np.ndarray, north: np.ndarray) -> np.ndarray:
    """Half of sin(north) - sin(south), in a form that loses no digits near the poles."""
    middle, half = np.deg2rad((north + south) / 2), np.deg2rad((north - south) / 2)
    return np.asarray(np.cos(middle) * np.sin(half))


def cell_areas(grid: Grid) -> np.ndarray:
    """Each cell's share of the sphere, along the grid's `sizes`."""
    (lat, south_north), (lon, west_east) = _cells(grid, "the array's grid")
    widths = np.zeros(len(lon.ranks))
    widths[lon.positions] = np.diff(west_east)[:, 0] / 360
    return np.outer(_band_area(*south_north[lat.ranks].T), widths)


def conservative(source: Grid, target: Grid) -> list[Matrix]:
    """The area that each cell of `target` shares with each of `source`."""
    (lat, south_north), (lon, west_east) = _cells(source, "the array's grid")
    rows, columns = (edges[axis.ranks] for axis, edges in _cells(target, "the target"))
    turns = np.round((columns[:, :1] - lon.centres.mean()) / 360)
    three_turns = np.concatenate([west_east - 360, west_east, west_east + 360])
    entries = [
        _overlaps(south_north, lat.positions, rows, _band_area),
        _overlaps(
            three_turns,
            np.tile(lon.positions, 3),
            columns - 360 * turns,
            lambda west, east: east - west,
        ),
    ]
    along = zip(source.sizes.items(), target.sizes.items(), entries, strict=True)
    return [Matrix(dict([old]), dict([new]), overlaps) for old, new, overlaps in along]


def with_uncovered(matrices: list[Matrix], target: Grid) -> list[Matrix]:
    """Conservative `matrices`, with a last column for any area of a cell beyond the source."""
    rows, columns = (edges[axis.ranks] for axis, edges in _cells(target, "the target"))
    widened = []
    for matrix, whole in zip(matrices, [_band_area(*rows.T), np.diff(columns)[:, 0]], strict=True):
        covered = np.bincount(matrix.entries.rows, matrix.entries.weights, len(whole))
        partly = np.flatnonzero((covered > 0) & (covered < _COVERED_SHARE * whole))
        ((dim, size),) = matrix.old.items()
        beyond = partly, np.full(len(partly), size), (whole - covered)[partly]
        entries = Entries(*map(np.append, matrix.entries, beyond))
        widened.append(Matrix({dim: size + bool(partly.size)}, matrix.new, entries))
    return widened


def _off_the_polar_caps(latitudes: np.ndarray, rows: _Axis) -> np.ndarray:
    """Moves `latitudes` beyond the last of `rows` onto it, if it is within a step of a pole."""
    if len(rows.centres) < 2:
        return latitudes
    ends, steps = rows.centres[[0, -1]], np.diff(rows.centres)
    steps = np.where(rows.holes()[:-1], steps.min(), steps)
    reaches_pole = abs(ends + steps[[0, -1]] * [-1, 1]) >= 90 - _SLACK_DEGREES
    return np.asarray(latitudes.clip(*np.where(reaches_pole, ends, [-90, 90])))


def bilinear(source: Grid, target: Grid) -> list[Matrix]:
    """Linear weights along each axis. A global grid's last row holds as far as its pole."""
    (lat, lon), (y, x) = _axes(source, "the array's grid"), target.centres()
    if min(len(lat.centres), len(lon.centres)) < 2:
        raise RequestRefused("bilinear regridding needs two latitudes and two longitudes")
    if lon.is_periodic:
        lon, y = lon.closed(), _off_the_polar_caps(y, lat)

    def stencil(axis: _Axis, extent: _Extent, points: np.ndarray) -> Stencil:
        inside = points.clip(axis.centres[0], axis.centres[-1])
        is_inside = (abs(inside - points) <= _SLACK_DEGREES) & extent.surrounds(points)
        return placed(linear(axis.centres, inside), axis.positions, is_inside)

    rows, columns = _extents(source)
    points = dict(zip(source.sizes, [(lat, rows, y), (lon, columns, lon.turned(x))], strict=True))
    if not target.is_rectilinear:
        stencils = {dim: stencil(*along) for dim, along in points.items()}
        return [Matrix.of_stencils(stencils, source.sizes, target.sizes)]
    return [
        Matrix.of_stencils({dim: stencil(axis, extent, at.ravel())}, source.sizes, dict([new]))
        for (dim, (axis, extent, at)), new in zip(points.items(), target.sizes.items(), strict=True)
    ]


def nearest_on_the_sphere(source: Grid, target: Grid) -> list[Matrix]:
    """The centre of `source` at the least great-circle distance from each centre of `target`.

    A centre that lies in no cell of `source` has no weight.
    """
    (lat, lon), (y, x) = _axes(source, "the array's grid"), target.centres()
    check_size(np.broadcast(y, x).size)
    rows, columns = _extents(source)
    if np.isnan(rows.edges).any() or np.isnan(columns.edges).any():
        raise _single_row("the array's grid")
    lon, x = lon.closed(), lon.turned(x)
    is_covered = rows.covers(_off_the_polar_caps(y, lat)) & columns.covers(x)
    column = nearest(lon.centres, x)
    # The nearest point of that meridian lies closer to the pole than the target does.
    aside, y = np.deg2rad(x - lon.centres[column.positions[..., 0]]), np.deg2rad(y)
    foot = np.rad2deg(np.arctan2(np.sin(y), np.cos(y) * np.cos(aside)))
    middle = (lat.centres[0] + lat.centres[-1]) / 2
    row = nearest(lat.centres, (foot - 360 * np.round((foot - middle) / 360)).round(10))
    is_covered &= np.isfinite(foot)
    stencils = [placed(row, lat.positions, is_covered), placed(column, lon.positions, True)]
    by_dim = dict(zip(source.sizes, stencils, strict=True))
    return [Matrix.of_stencils(by_dim, source.sizes, target.sizes)]


METHODS = {"conservative": conservative, "bilinear": bilinear, "nearest": nearest_on_the_sphere}


def regridding(method: str, source: Grid, target: Grid, long_steps: str | None) -> list[Matrix]:
    """The weights of `method`. `long_steps` must be given if they depend on it (journal 3052)."""

    def weights(has_lone_rows: bool) -> list[Matrix]:
        grids = (replace(grid, has_lone_rows=has_lone_rows) for grid in (source, target))
        return METHODS[method](*grids)

    matrices = weights(long_steps == "gaps")
    has_edges = [source, target] if method == "conservative" else [source]
    if long_steps or not (step := next(filter(None, map(_doubtful_step, has_edges)), None)):
        return matrices
    with contextlib.suppress(RequestRefused):
        pairs = zip(matrices, weights(True), strict=True)
        if all(all(map(np.array_equal, ours.entries, other.entries)) for ours, other in pairs):
            return matrices
    raise RequestRefused(
        f"the step {step} may leave out cells, or lie in a coarser part of the grid\n"
        '  Say which with long_steps="gaps" or "cells" (--regrid-long-steps), or give it CF bounds.'
    )


def _doubtful_step(grid: Grid) -> str | None:
    """The first step that is a hole only if `grid` has lone rows, in words."""
    for name, axis in zip((grid.lat_name, grid.lon_name), _axes(grid, "the grid"), strict=True):
        lone, coarse = (axis._replace(has_lone_rows=own).holes() for own in (True, False))
        for at in np.flatnonzero(lone != coarse)[:1]:
            start, end = axis.closed().centres[at : at + 2]
            return f"of {name} from {start:g} to {end:g}"
    return None
