"""Grouping by a raster of region labels: its cells become points, which are grouped."""

from __future__ import annotations

import numpy as np
import xarray as xr

from gridshift.api.selections import Selections


def cells_of(
    raster: xr.DataArray, array: Selections, is_ordered: bool
) -> tuple[dict[str, xr.DataArray], xr.DataArray]:
    """The indexers of the cells of `array` whose group in `raster` is not -1, and those groups.

    If `is_ordered`, they come row by row, as in xarray. Otherwise the cells of one stored chunk
    come together, so that each chunk is read once.
    """
    dims = [str(dim) for dim in raster.dims]
    cells = np.nonzero(raster.values >= 0)
    plan = array.isel({str(dim): slice(1) for dim in array.sizes if dim not in dims})._plan_alone()
    scan = max(plan.stages[0]["scans"], key=lambda scan: len(scan["dims"]))
    chunks = dict(zip(scan["dims"], scan["chunks"], strict=True))
    numbers = [
        (positions - chunks[dim][0]) // chunks[dim][1] if dim in chunks else 0 * positions
        for dim, positions in zip(dims, cells, strict=True)
    ]
    order = np.arange(len(cells[0])) if is_ordered else np.lexsort(numbers[::-1])
    stacked = "_".join(["stacked", *dims])
    indexers = {
        dim: xr.DataArray(own[order], dims=stacked) for dim, own in zip(dims, cells, strict=True)
    }
    return indexers, xr.DataArray(raster.values[cells][order], dims=stacked, name=raster.name)
