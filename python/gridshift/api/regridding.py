"""`regrid` and `regions`, for which xarray has no words."""

from __future__ import annotations

import functools
import re
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from numbers import Real
from typing import Any, Generic, Literal, Self, TypeVar

import numpy as np
import xarray as xr

from gridshift.api import sparse
from gridshift.api.cell_bounds import grid_variables
from gridshift.api.computation import VALID_RANGE, Computation
from gridshift.api.expressions import call
from gridshift.api.given_weights import source_of
from gridshift.api.logical_plan import with_all_inputs
from gridshift.api.operands import literal
from gridshift.api.origins import Origin
from gridshift.api.reindex import with_attributes_of
from gridshift.api.selections import Selections
from gridshift.api.variable import Variable, concatenated
from gridshift.errors import RequestRefused
from gridshift.weights.given import GivenWeights
from gridshift.weights.grids import Grid
from gridshift.weights.masks import areas_along, of_regions
from gridshift.weights.matrix import Matrix
from gridshift.weights.rectilinear import METHODS, regridding, with_uncovered

LazyT = TypeVar("LazyT", bound=Selections)
_STATIONS = "station|stn|site|gauge|buoy"
_CELL_METHODS = {"var": "variance", "std": "standard_deviation", "min": "minimum", "max": "maximum"}


class Regridding(Selections):
    """The methods that replace the horizontal dimensions. Each reads its input once."""

    def regrid(
        self,
        target: Any = None,
        method: Literal["conservative", "bilinear", "nearest"] | None = None,
        *,
        weights: Any = None,
        skipna: bool = True,
        na_thres: float = 1.0,
        long_steps: Literal["cells", "gaps"] | None = None,
    ) -> Self:
        """The values on another horizontal grid. float32 stays that, and all else is float64.

        Parameters
        ----------
        target
            An array or a Dataset on that grid, lazy or of xarray, or the step of a global grid
            in degrees.
        method
            How weights are computed from a rectilinear grid. "conservative", the default, keeps
            means over areas, and needs a rectilinear target.
        weights
            In place of a method, for any grids: a file of ESMF, xESMF or CDO, an xESMF regridder,
            or a sparse matrix. No target is needed if the file describes it.
        skipna
            Whether missing values are skipped, and the other weights scaled to add up to 1.
        na_thres
            With `skipna`, a cell is NaN if more than this share of its weight is missing.
        long_steps
            Whether equal steps that are several times as long as those beside them lie between
            coarser cells, or leave out cells. A grid that has such steps is refused without it.
        """
        if long_steps not in (None, "cells", "gaps"):
            raise RequestRefused(f'long_steps is "cells" or "gaps", not {long_steps!r}')
        if not isinstance(na_thres, Real) or not 0 <= na_thres <= 1:
            raise RequestRefused(f"na_thres must be from 0 to 1, not {na_thres!r}")
        if weights is None and (target is None or (method or "conservative") not in METHODS):
            raise RequestRefused(f"regrid takes a target and one of {list(METHODS)}, or weights")
        if weights is None:
            source, grid = Grid.of(grid_variables(self), "the array"), _target_grid(target)
            matrices = regridding(method or "conservative", source, grid, long_steps)
        else:
            grid, matrices = self._given_weights(GivenWeights.of(weights), target, method)
        statistic = "mean" if skipna or weights is None else "sum"
        old, own = [dim for matrix in matrices for dim in matrix.old], grid_variables(self)
        threshold = float(na_thres) if skipna else None
        array = self._pinned(old)
        if weights is None and method in (None, "conservative") and skipna and na_thres < 1:
            matrices = with_uncovered(matrices, replace(grid, has_lone_rows=long_steps == "gaps"))
            array = _padded_with_nan(array, matrices)
        regridded = array._each(
            lambda it: sparse.regridded(it, own, matrices, statistic, threshold)
        )
        taken = {*own.variables, *self.dims, *self._variables}
        return regridded._with_coordinates(grid.coordinates(taken), grid.stored_bounds())

    def _given_weights(
        self, given: GivenWeights, target: Any, method: str | None
    ) -> tuple[Grid, list[Matrix]]:
        grid = given.target if target is None else _target_grid(target)
        if method is not None:
            raise RequestRefused("the weights decide the method\n  Leave it out.")
        if grid is None:
            raise RequestRefused("these weights do not describe their target\n  Pass that too.")
        return grid, [given.between(source_of(self, given), grid)]

    def regions(self, masks: Any, weights: Any = None) -> Regions[Self]:
        """The cells of each region, which wait for a statistic such as `mean`.

        Parameters
        ----------
        masks
            Booleans or fractions along a dimension of regions, which may overlap, as regionmask's
            `mask_3D` gives. Or the label of each cell, with NaN for none.
        weights
            The weight of each cell, or 1 for all alike. By default a mean or a variance weights
            the cells of a grid by their areas, and a sum does not.
        """
        weights = xr.DataArray(weights) if isinstance(weights, Real) else weights
        masks, weights = (
            _values_of(operand) if isinstance(operand, Computation) else operand
            for operand in (masks, weights)
        )
        operands = [own for own in (masks, weights) if isinstance(own, xr.DataArray)]
        # Reading the values hides their files.
        origin = Origin(tuple(file for own in operands for file in Origin.of(own).files), {})
        array = self._meeting(*operands)
        matrix, coordinates = of_regions(self._template(), masks, weights)
        array = array._pinned(matrix.old)
        return Regions(array, matrix, coordinates, origin, weights is not None)


def _values_of(operand: Any) -> Any:
    """The lazy `operand` in memory. Its valid range counts, which for a plain copy it would not."""
    return (operand + 0 if operand.attrs.keys() & {*VALID_RANGE} else operand).compute()


def _padded_with_nan(array: LazyT, matrices: Sequence[Matrix]) -> LazyT:
    """`array`, with a NaN at the end of each dimension that is longer in `matrices`."""
    template = array._template()
    sizes = {dim: size for matrix in matrices for dim, size in matrix.old.items()}
    longer = [dim for dim in sizes if sizes[dim] > template.sizes[dim]]

    def padded(path: str, variable: Variable) -> Variable:
        like = template[path] if isinstance(template, xr.Dataset) else template
        nan = np.full(1, np.nan, "float32" if like.dtype == "float32" else "float64")
        for dim in (dim for dim in longer if dim in variable.dims):
            joined = concatenated([variable, literal(xr.DataArray(nan, dims=dim))], dim)
            variable = with_attributes_of(joined.transposed(variable.dims), variable, like.attrs)
        return variable

    return array._changed(padded)


def _dims_of_stations(array: Selections, grid: xr.Dataset) -> set[Hashable]:
    """The dimensions that are known to list stations, and so not the cells of a mesh.

    The request has picked their points from a grid, or they have names or identifiers of stations.
    """
    nodes = [*with_all_inputs(variable.node for variable in array._variables.values())]
    picked = {node.fields["dim"] for node in nodes if len(node.fields.get("positions", ())) > 1}
    # Only `interp` sums without keeping float32. The target of a regridding may be a mesh.
    sums = (node.fields for node in nodes if node.fields.get("statistic") == "sum")
    matrices = (own for fields in sums if not fields["keeps_float32"] for own in fields["matrices"])
    picked |= {dim for matrix in matrices if len(matrix["from"]) > 1 for dim, _ in matrix["to"]}
    named = {dim for dim in array.sizes if re.search(_STATIONS, str(dim), re.IGNORECASE)}
    identified = {
        labels.dims[0]
        for labels in grid.variables.values()
        if labels.ndim == 1 and ("cf_role" in labels.attrs or labels.dtype.kind in "OSUT")
    }
    has_features = "featureType" in {*array.attrs, *array._describe().template.attrs}
    return {*array.sizes} if has_features else picked | named | identified


def _target_grid(target: Any) -> Grid:
    if isinstance(target, Real):
        return Grid.regular(float(target))
    if isinstance(target, Computation):
        target = grid_variables(target)
    elif isinstance(target, xr.DataArray):
        target = target.coords.to_dataset()
    if not isinstance(target, xr.Dataset):
        raise RequestRefused(
            f"cannot regrid to a {type(target).__name__}\n"
            "  Pass an array or a Dataset that has the grid, or a step in degrees."
        )
    return Grid.of(target, "the target")


@dataclass(frozen=True, eq=False)
class Regions(Generic[LazyT]):
    """An array with weighted regions. Each statistic skips missing values, unless told not to."""

    _array: LazyT = field(repr=False)
    _matrix: Matrix = field(repr=False)
    _coordinates: Mapping[Hashable, xr.Variable] = field(repr=False)
    _origin: Origin = field(repr=False)
    _has_weights: bool = field(repr=False)

    def mean(self, *, skipna: bool = True) -> LazyT:
        """The weighted mean of each region. It is NaN where no cell has a value."""
        return self._reduce("mean", skipna)

    def sum(self, *, skipna: bool = True) -> LazyT:
        """The sum of each value times its weight and its fraction."""
        return self._reduce("sum", skipna)

    def var(self, *, skipna: bool = True) -> LazyT:
        """The weighted variance of each region."""
        return self._reduce("var", skipna)

    def std(self, *, skipna: bool = True) -> LazyT:
        """The square root of the weighted variance."""
        return self._reduce("std", skipna)

    def min(self, *, skipna: bool = True) -> LazyT:
        """The least value among the cells that have any weight in each region."""
        return self._reduce("min", skipna)

    def max(self, *, skipna: bool = True) -> LazyT:
        """The greatest value among the cells that have any weight in each region."""
        return self._reduce("max", skipna)

    @functools.cached_property
    def _by_area(self) -> Matrix:
        own = grid_variables(self._array)
        areas = areas_along(own, self._matrix.old, _dims_of_stations(self._array, own))
        entries = self._matrix.entries
        weights = entries.weights * areas[entries.columns]
        return replace(self._matrix, entries=entries._replace(weights=weights))

    def _reduce(self, name: str, skipna: bool | None) -> LazyT:
        needs_areas = name in ("mean", "var", "std") and not self._has_weights
        matrix = self._by_area if needs_areas else self._matrix
        share = 0.0 if skipna or skipna is None else None
        method = " ".join([*(f"{dim}:" for dim in self._matrix.old), _CELL_METHODS.get(name, name)])
        template, noted = self._array._template(), functools.cache(self._origin.noted_on)

        def reduced(path: str, variable: Variable) -> Variable:
            statistic, is_extreme = name.replace("std", "var"), name in ("min", "max")
            result = sparse.weighted(variable, [matrix], statistic, share, is_extreme)
            if result is variable:
                return variable
            *others, weights = result.node.inputs
            inputs = (*others, noted(weights))
            result = replace(result, node=replace(result.node, inputs=inputs))
            result = sparse.off_its_grid(result, grid_variables(self._array))
            attributes = (template[path] if isinstance(template, xr.Dataset) else template).attrs
            described = {"cell_methods": f"{attributes.get('cell_methods', '')} {method}".strip()}
            if name == "var" or (name == "sum" and self._has_weights):  # It has other units.
                return result.with_quantity(None, described)
            if statistic != "var":
                return result.relabel({"attributes": described})
            return call("sqrt", [result]).with_quantity(variable, described)

        return self._array._changed(reduced)._with_coordinates(self._coordinates)
