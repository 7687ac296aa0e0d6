"""Weights that ESMF, xESMF or CDO has computed, or any sparse matrix.

ESMF's files have the variables `row`, `col` and `S`, and so do xESMF's, but without the grids.
CDO's follow SCRIP. All number the cells from 1, with the longitude running fastest.
"""

from __future__ import annotations

import math
import os
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused
from gridshift.weights import locality
from gridshift.weights.grids import Grid, degrees
from gridshift.weights.locality import check_centres, check_links, spacing, unit_vectors
from gridshift.weights.matrix import Entries, Matrix

_ESMF_NAMES = {
    "dst_address": "row",
    "src_address": "col",
    "remap_matrix": "S",
    "src_grid_center_lat": "yc_a",
    "src_grid_center_lon": "xc_a",
    "src_grid_imask": "mask_a",
    "dst_grid_center_lat": "yc_b",
    "dst_grid_center_lon": "xc_b",
}
_SAME_PLACE_DEGREES = 0.002


@dataclass(frozen=True, eq=False)
class GivenWeights:
    """A matrix, and what its file says about the two grids."""

    entries: Entries
    shape: tuple[int, int] | None = None
    source_centres: tuple[np.ndarray, np.ndarray] | None = None
    target: Grid | None = None
    source_shape: tuple[int, ...] | None = None
    """The numbers of the source's rows and columns, if it has those."""
    masked: np.ndarray | None = None
    """The source's cells that were left out as missing."""
    max_offset: float = locality.MAX_CENTROID_OFFSET
    """How many old cells the centroid of a new cell's weights may lie from that cell."""

    @classmethod
    def of(cls, weights: Any) -> GivenWeights:
        """Reads a path, an opened file, an xESMF regridder, or a matrix of SciPy or `sparse`."""
        if isinstance(weights, str | os.PathLike):
            try:
                weights = xr.load_dataset(os.path.expanduser(weights), decode_times=False)
            except (OSError, ValueError) as error:
                raise RequestRefused(f"cannot read the weights in {weights}: {error}") from error
        if isinstance(weights, xr.Dataset):
            return cls._of_file(weights)
        max_offset, target = math.inf, None  # A bare matrix may do anything.
        if hasattr(weights, "weights") and not isinstance(weights, xr.DataArray):
            is_bilinear = getattr(weights, "method", None) == "bilinear"
            max_offset = locality.MAX_BILINEAR_OFFSET if is_bilinear else cls.max_offset
            target = Grid.find(getattr(weights, "out_coords", xr.Dataset()))
            weights = weights.weights
        matrix = weights.data if isinstance(weights, xr.DataArray) else weights
        matrix = matrix.tocoo() if hasattr(matrix, "tocoo") else matrix
        if not hasattr(matrix, "nnz") or matrix.ndim != 2:
            raise RequestRefused(
                f"cannot take weights from a {type(matrix).__name__}\n"
                "  Pass a file of ESMF, xESMF or CDO, or a sparse matrix."
            )
        rows, columns = (matrix.row, matrix.col) if hasattr(matrix, "row") else matrix.coords
        entries = Entries(rows.astype(int), columns.astype(int), matrix.data)
        return cls(entries, matrix.shape, target=target, max_offset=max_offset)

    @classmethod
    def _of_file(cls, file: xr.Dataset) -> GivenWeights:
        arrays = {_ESMF_NAMES.get(str(name), name): array for name, array in file.variables.items()}
        if not {"row", "col", "S"} <= arrays.keys():
            raise RequestRefused(
                "the file has no weights: neither ESMF's S nor CDO's remap_matrix\n"
                "  Make them with ESMF_RegridWeightGen, xESMF's to_netcdf, or cdo gencon."
            )
        rows, columns, weights = (arrays[name].values.ravel() for name in ("row", "col", "S"))
        method = str(file.attrs.get("map_method", "this method"))
        if not len(weights) == len(rows) == len(columns) or "largest" in method.lower():
            raise RequestRefused(
                f"the weights of {method!r} are no plain matrix\n"
                "  Use CDO's gencon, genbil, gendis or gennn."
            )
        entries = Entries(rows.astype(int) - 1, columns.astype(int) - 1, weights)
        masked = np.flatnonzero(arrays["mask_a"].values == 0) if "mask_a" in arrays else None
        if not {"yc_a", "xc_a", "yc_b", "xc_b", "dst_grid_dims"} <= arrays.keys():
            return cls(entries, masked=masked)
        y, x, lat, lon = (
            degrees(arrays[name].values, arrays[name].attrs)
            for name in ("yc_a", "xc_a", "yc_b", "xc_b")
        )
        shape = _rows_and_columns(arrays["dst_grid_dims"], lat.size) or (-1,)
        source_shape = _rows_and_columns(arrays.get("src_grid_dims"), y.size)
        # Radians do not convert back to round degrees.
        target = _grid_of(lat.round(10).reshape(shape), lon.round(10).reshape(shape))
        return cls(entries, (lat.size, y.size), (y, x), target, source_shape, masked)

    def between(self, source: Grid | Mapping[str, int], target: Grid) -> Matrix:
        """The matrix, once all that is known of the two grids is found to fit."""
        old = source.sizes if isinstance(source, Grid) else source
        shape = math.prod(target.sizes.values()), math.prod(old.values())
        # xESMF marks a cell that gets no value with the weight NaN.
        entries = Entries(*(array[~np.isnan(self.entries.weights)] for array in self.entries))
        used = entries.rows.max(initial=0) + 1, entries.columns.max(initial=0) + 1
        if self.shape not in (None, shape) or used[0] > shape[0] or used[1] > shape[1]:
            rows, columns = self.shape or used
            raise RequestRefused(
                f"the weights lead from {columns:,} cells to {rows:,}, and not from {dict(old)} "
                f"to {target.sizes}\n  Regrid before you select a region, or make them anew."
            )
        if min(entries.rows.min(initial=0), entries.columns.min(initial=0)) < 0:
            raise RequestRefused("the weights do not number their cells from 1")
        if np.isinf(entries.weights).any():
            raise RequestRefused("some weights are infinite")
        if self.source_centres and isinstance(source, Grid):
            old = _order_of_centres(source, self.source_centres, entries.columns, "the array")
        elif isinstance(source, Grid):
            check_links(entries, source, target, shape in (self.shape, used))
            check_centres(entries, source, target, self.max_offset)
        new = target.sizes
        if self.target:
            new = _order_of_centres(target, _flat_centres(self.target), entries.rows, "the target")
        return Matrix(old, new, entries, self._masked_near(target, shape[1]))

    def _masked_near(self, target: Grid, cells: int) -> np.ndarray | None:
        """Those of the source's `cells` that are masked, and might otherwise have a weight."""
        if self.masked is None:
            return None
        masked = self.masked[self.masked < cells]
        if masked.size and self.source_centres:
            points = unit_vectors(*self.source_centres)
            linked = np.vstack([points[self.entries.columns], unit_vectors(*_flat_centres(target))])
            step = np.nanmedian(np.linalg.norm(np.diff(points, axis=0), axis=1))
            margin = spacing(target) + 2 * step
            low, high = np.nanmin(linked, 0) - margin, np.nanmax(linked, 0) + margin
            masked = masked[((low <= points[masked]) & (points[masked] <= high)).all(1)]
        return masked if masked.size else None


def _rows_and_columns(grid_dims: xr.Variable | None, cells: int) -> tuple[int, ...] | None:
    shape = () if grid_dims is None else tuple(map(int, grid_dims.values.ravel()[::-1]))
    return shape if len(shape) == 2 and math.prod(shape) == cells else None


def _grid_of(lat: np.ndarray, lon: np.ndarray) -> Grid:
    if lat.ndim == 2 and (lat == lat[:, :1]).all() and (lon == lon[:1]).all():
        row = np.unwrap(lon[0], period=360)  # CDO stores -179 as 181.
        row = (row - 360 * (row.max() > 360 and row.min() >= 180)).round(10)
        return Grid.of_centres(lat[:, 0], row)
    return Grid.of_centres(lat, lon, ("y", "x") if lat.ndim == 2 else ("cell",))


def _flat_centres(grid: Grid) -> tuple[np.ndarray, np.ndarray]:
    lat, lon = np.broadcast_arrays(*grid.centres())
    return lat.ravel(), lon.ravel()


def _order_of_centres(
    grid: Grid, expected: tuple[np.ndarray, np.ndarray], used: np.ndarray, described: str
) -> dict[str, int]:
    """The dimensions of `grid`, in the order that puts its `used` cells at the `expected` places.

    Refuses a grid whose cells are elsewhere, as with flipped latitudes.
    """

    def misplaced(lat: np.ndarray, lon: np.ndarray) -> np.ndarray:
        aside = ((lon - expected[1] + 180) % 360 - 180) * np.cos(np.deg2rad(lat))
        return np.asarray(used[(np.hypot(lat - expected[0], aside) > _SAME_PLACE_DEGREES)[used]])

    lat, lon = np.broadcast_arrays(*grid.centres())
    if not (cells := misplaced(lat.ravel(), lon.ravel())).size:
        return grid.sizes
    if not misplaced(lat.T.ravel(), lon.T.ravel()).size:
        return dict(reversed(grid.sizes.items()))
    cell = cells[0]
    raise RequestRefused(
        f"the weights are for another grid: cell {cell} of {described} is at "
        f"{lat.flat[cell]:g} N {lon.flat[cell]:g} E, and theirs at {expected[0][cell]:g} N "
        f"{expected[1][cell]:g} E\n  Put the coordinates in their order, or make them anew."
    )
