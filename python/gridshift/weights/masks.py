"""The weights of regions, from masks or from labels."""

from __future__ import annotations

import math
from collections.abc import Hashable, Mapping, Set

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused
from gridshift.plain import along
from gridshift.weights.grids import Grid
from gridshift.weights.locality import spacing
from gridshift.weights.matrix import Entries, Matrix
from gridshift.weights.rectilinear import cell_areas


def of_regions(
    template: xr.Dataset | xr.DataArray,
    masks: xr.DataArray,
    areas: xr.DataArray | None,
) -> tuple[Matrix, dict[Hashable, xr.Variable]]:
    """A row for each region of an array like `template`, and the coordinates of the regions."""
    masks = _aligned(masks, template, "masks")
    areas = xr.DataArray(1.0) if areas is None else _aligned(areas, template, "weights")
    old = {str(dim): size for dim, size in template.sizes.items() if dim in masks.dims + areas.dims}
    new = {str(dim): size for dim, size in masks.sizes.items() if dim not in old}
    numbered = {dim for dim in masks.dims if masks[dim].dtype.kind in "iuf"}
    grid = Grid.find(masks.coords.to_dataset().drop_vars(masks.coords.keys() - numbered))
    is_other_grid = grid is not None and bool(grid.sizes.keys() & new)
    if is_other_grid or len(new) > 1 or len(new) == masks.ndim or not old.keys() >= set(areas.dims):
        raise RequestRefused(
            f"masks along {masks.dims} and weights along {areas.dims} do not fit an array along "
            f"{tuple(template.dims)}\n  They may have its dimensions, and the masks one more."
        )
    values = along(masks.variable, new | old).reshape(-1, math.prod(old.values()))
    if new:
        if values.dtype.kind not in "biuf" or (values < 0).any() or (values > 1.001).any():
            raise RequestRefused("masks must be booleans, or fractions from 0 to 1")
        rows, columns = np.divmod(np.flatnonzero(values > 0), values.shape[1])
        fractions = values[rows, columns].astype("float64")
        named = masks.coords.variables.items()
        coordinates = {name: labels for name, labels in named if labels.dims == tuple(new)}
    else:
        columns = np.flatnonzero(xr.Variable("cell", values[0]).notnull().values)
        labels, rows = np.unique(values[0, columns], return_inverse=True)
        if not labels.size or (labels.dtype.kind == "f" and (labels % 1 != 0).any()):
            raise RequestRefused(
                "masks without a dimension of regions must hold whole numbers or names\n"
                '  For the fractions of one region, use expand_dims("region").'
            )
        dim, fractions = str(masks.name or "region"), np.ones(len(rows))
        dim = "region" if dim in template.coords or dim in template.dims else dim
        new, coordinates = {dim: len(labels)}, {dim: xr.Variable(dim, labels)}
    weights = fractions * along(areas.variable, old).ravel()[columns]
    if not np.isfinite(weights).all() or (weights < 0).any():
        raise RequestRefused(
            "some weights in the regions are missing, infinite or negative\n"
            "  Use weights.fillna(0)."
        )
    return Matrix(old, new, Entries(rows, columns, weights)), coordinates


def areas_along(
    dataset: xr.Dataset, sizes: Mapping[str, int], of_stations: Set[Hashable]
) -> np.ndarray:
    """The relative area of each element of these dimensions. It is 1 unless they span a grid.

    A list of points is a mesh, unless its dimension is among those `of_stations`.
    """
    try:
        grid = Grid.along(dataset, sizes) or Grid.of_rotated_pole(dataset)
        are_stations = grid and grid.may_be_of_stations and grid.sizes.keys() <= of_stations
        if grid is None or are_stations or grid.sizes.keys().isdisjoint(sizes):
            return np.ones(math.prod(sizes.values()))
        areas = xr.Variable([*grid.sizes], cell_areas(grid))
    except RequestRefused as refusal:
        raise RequestRefused(
            f"the areas of the cells are unknown: {str(refusal).splitlines()[0]}\n"
            "  Pass them as weights, or weights=1 to count all cells alike."
        ) from refusal
    return along(areas.sum([dim for dim in areas.dims if dim not in sizes]), sizes).ravel()


def _aligned(
    operand: xr.DataArray, template: xr.Dataset | xr.DataArray, described: str
) -> xr.DataArray:
    """`operand` at the labels of `template`, all of which it must have."""
    if not isinstance(operand, xr.DataArray):
        raise RequestRefused(f"the {described} must be a DataArray, not {type(operand).__name__}")
    for dim in (dim for dim in operand.dims if dim in template.dims):
        has, wanted = operand.indexes.get(dim), template.indexes.get(dim)
        if has is None or wanted is None or has.equals(wanted):
            fits = operand.sizes[dim] == template.sizes[dim]
        elif fits := has.is_unique and (has.get_indexer(wanted) >= 0).all():
            operand = operand.isel({dim: has.get_indexer(wanted)})
        if not fits:
            raise RequestRefused(
                f"the {described} do not have the array's labels along {dim!r}\n"
                "  Make them on its grid, or assign its coordinates if they differ by rounding."
            )
        if hasattr(wanted, "year"):
            raise RequestRefused(
                f"the {described} of regions cannot change along {dim!r}\n"
                "  Select one step of them, or mask the array with where."
            )
    _check_same_places(operand, template, described)
    return operand


def _check_same_places(
    operand: xr.DataArray, template: xr.Dataset | xr.DataArray, described: str
) -> None:
    """Refuses an `operand` whose latitudes and longitudes are not those of `template`."""
    try:
        own, theirs = (Grid.find(array.coords.to_dataset()) for array in (operand, template))
        if not (own and theirs) or own.sizes.items() != theirs.sizes.items():
            return
        turned = [[*own.sizes].index(dim) for dim in theirs.sizes]
        (y, x), (lat, lon) = (axis.transpose(turned) for axis in own.centres()), theirs.centres()
    except RequestRefused:  # They need no grid.
        return
    # Masks often come with rounded coordinates, which a part of a cell's width allows for.
    reach = np.rad2deg(spacing(theirs)) / 4 + 0.002
    is_elsewhere = (_degrees_between(y, x, lat, lon) > reach).mean() > 0.25
    is_list = len(theirs.sizes) == 1
    if is_elsewhere or (is_list and any(_are_swapped(y, x, lat, lon, by) for by in (reach, 1e-4))):
        raise RequestRefused(
            f"the {described} have other latitudes and longitudes than the array\n"
            "  Put their cells in its order, or drop those coordinates if they are wrong."
        )


def _are_swapped(
    y: np.ndarray, x: np.ndarray, lat: np.ndarray, lon: np.ndarray, reach: float
) -> bool:
    """Whether points that are out of `reach` of their own places are at each other's."""
    moved = np.flatnonzero(_degrees_between(y, x, lat, lon) > reach)
    lat, lon, taken = lat[moved], lon[moved], set()
    for at in moved[:: len(moved) // 100 + 1]:
        if (distances := _degrees_between(y[at], x[at], lat, lon)).min() <= reach:
            taken.add(distances.argmin())
    return len(taken) > 1  # All points without coordinates may have one place.


def _degrees_between(y: np.ndarray, x: np.ndarray, lat: np.ndarray, lon: np.ndarray) -> np.ndarray:
    aside = ((x - lon + 180) % 360 - 180) * np.cos(np.deg2rad(lat))
    return np.asarray(np.hypot(y - lat, aside))
