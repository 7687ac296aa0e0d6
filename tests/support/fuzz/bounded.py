"""Cells with bounds. Their edges follow from their labels, so a result's can always be checked."""

import re

import numpy as np
import xarray as xr

from support.fuzz.grammar import BLURS, is_array, needed, step
from support.fuzz.weighting import are_finite_numbers

TARGET_EDGES = {"lat": [-90, -7.5, 0.1, 4, 90], "lon": [-60, 0, 100, 299]}
MAKES_LABELS = (
    r"coarsen|groupby|rename|(swap|expand)_dims|drop_vars|assign_coords\(l|\) \* like"
    r"|(interp|computed|stored|pad|reindex)\("
)
"""After such a step, a coordinate named lat or lon may have labels that came without bounds."""


def edges_of(labels):
    """The cells are of three widths, and do not touch. No guess of their edges would be right."""
    labels = np.asarray(labels, float)
    return np.stack([labels - 1 / 32, labels + (1 + np.round(labels * 10) % 7 % 3) / 64], -1)


def with_bounds(archive):
    """`archive` with CF bounds for its latitudes, its longitudes and its times."""
    for dim in [dim for dim in ("time", "lat", "lon") if dim in archive.indexes]:
        labels = archive[dim].values
        if dim != "time":
            pairs = edges_of(labels)
        elif len(steps := np.diff(np.unique(labels))):
            pairs = np.stack([labels, labels + steps.min()], -1)
        else:
            continue
        archive = archive.assign({f"{dim}_bnds": ((dim, "bnds"), pairs)})
        archive = archive.assign_coords({dim: archive[dim].assign_attrs(bounds=f"{dim}_bnds")})
        archive[dim].encoding = {"units": "hours since 1960-01-01"} if dim == "time" else {}
    return archive


def regridded(x, archive):
    """Gridshift's conservative `regrid` of cells of `archive`, in xarray's words."""
    edges = {dim: np.array(at, float) for dim, at in TARGET_EDGES.items()}
    centres = {dim: at[:-1] + np.diff(at) / 2 for dim, at in edges.items()}
    if not isinstance(x, xr.DataArray):
        return x.regrid(xr.Dataset(coords=centres | {f"{dim}_b": edges[dim] for dim in edges}))

    def overlaps(dim, measure):
        labels, new = x.indexes[dim], measure(edges[dim])[:, None]
        is_inside = edges[dim][0] + 1 < labels.min() and labels.max() < edges[dim][-1] - 1
        if not (is_inside and labels.is_unique and labels.isin(archive.indexes[dim]).all()):
            raise ValueError("these are no distinct cells of the archive")
        lower, upper = measure(edges_of(labels)).T
        shared = (np.minimum(upper, new[1:]) - np.maximum(lower, new[:-1])).clip(0)
        return xr.DataArray(shared, dims=[f"new {dim}", dim])

    areas = overlaps("lat", lambda at: np.sin(np.deg2rad(at))) * overlaps("lon", np.array)
    means = x.astype(float).weighted(areas).mean([*edges])
    means = means.rename({f"new {dim}": dim for dim in edges}).assign_coords(centres)
    return means.transpose(*x.dims).astype("f4" if x.dtype == "f4" else float)


@step(6)
def regrid(r, v, values):
    history = needed(v, values)
    has_archives_cells = all(
        {"lat", "lon"} <= own.x.indexes.keys() and not re.search(MAKES_LABELS, own.code)
        for own in history
    )
    if not (has_archives_cells and is_array(v) and are_finite_numbers(v)) or v.half:
        return None
    return f"regridded({v}, A[['lat_bnds', 'lon_bnds']] if M is xr else None)", BLURS
