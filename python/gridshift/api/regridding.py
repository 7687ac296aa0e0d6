"""`regrid` and `regions`, for which xarray has no words."""

from __future__ import annotations

import functools
import math
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from numbers import Real
from typing import Any, Generic, Literal, Self, TypeVar

import xarray as xr

from gridshift.api import sparse
from gridshift.api.computation import Computation
from gridshift.api.expressions import call
from gridshift.api.old_results import check_is_not_old
from gridshift.api.origins import Origin
from gridshift.api.selections import Selections
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.weights.given import GivenWeights
from gridshift.weights.grids import Grid
from gridshift.weights.masks import of_regions
from gridshift.weights.matrix import Matrix
from gridshift.weights.rectilinear import METHODS

LazyT = TypeVar("LazyT", bound=Selections)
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
        """
        if not isinstance(na_thres, Real) or not 0 <= na_thres <= 1:
            raise RequestRefused(f"na_thres must be from 0 to 1, not {na_thres!r}")
        if weights is None and (target is None or (method or "conservative") not in METHODS):
            raise RequestRefused(f"regrid takes a target and one of {list(METHODS)}, or weights")
        if weights is None:
            source, grid = Grid.of(grid_variables(self), "the array"), _target_grid(target)
            matrices = METHODS[method or "conservative"](source, grid)
        else:
            grid, matrices = self._given_weights(GivenWeights.of(weights), target, method)
        statistic = "mean" if skipna or weights is None else "sum"
        old, own = [dim for matrix in matrices for dim in matrix.old], grid_variables(self)
        threshold = float(na_thres) if skipna else None
        return (
            self._pinned(old)
            ._each(lambda it: sparse.regridded(it, own, matrices, statistic, threshold))
            ._with_coordinates(grid.coordinates())
        )

    def _given_weights(
        self, given: GivenWeights, target: Any, method: str | None
    ) -> tuple[Grid, list[Matrix]]:
        grid = given.target if target is None else _target_grid(target)
        if method is not None:
            raise RequestRefused("the weights decide the method\n  Leave it out.")
        if grid is None:
            raise RequestRefused("these weights do not describe their target\n  Pass that too.")
        source: Grid | dict[str, int] | None = Grid.find(grid_variables(self))
        if source is None:  # Unstructured and rotated grids often have no latitudes.
            columns = given.shape and given.shape[1]
            source = {str(dim): size for dim, size in self.sizes.items() if size == columns}
            source = source or {str(dim): self.sizes[dim] for dim in self.dims[-2:]}
            if math.prod(source.values()) != columns:
                source = Grid.of(grid_variables(self), "the array")
        return grid, [given.between(source, grid)]

    def regions(self, masks: Any, weights: Any = None) -> Regions[Self]:
        """The cells of each region, which wait for a statistic such as `mean`.

        Parameters
        ----------
        masks
            Booleans or fractions along a dimension of regions, which may overlap, as regionmask's
            `mask_3D` gives. Or the label of each cell, with NaN for none.
        weights
            The weight of each cell, such as its area or `np.cos(np.deg2rad(ds.lat))`.
        """
        masks, weights = (
            operand.compute() if isinstance(operand, Computation) else operand
            for operand in (masks, weights)
        )
        return self._regions(masks, weights, are_fractions=True)

    def _regions(self, masks: Any, weights: Any, are_fractions: bool) -> Regions[Self]:
        operands = [own for own in (masks, weights) if isinstance(own, xr.DataArray)]
        # Reading the values hides their files.
        origin = Origin(tuple(file for own in operands for file in Origin.of(own).files), {})
        matrix, coordinates = of_regions(self._template(), masks, weights, are_fractions)
        return Regions(self._meeting(*operands)._pinned(matrix.old), matrix, coordinates, origin)

    def _weighted_by_region(
        self, name: str, weights: Any, over: Sequence[str] | None
    ) -> Self | None:
        """A weighted statistic in one read, if the `weights` are those of regions, as regionmask's.

        A product with dense weights would read the array once for each region (journal 2023).
        """
        if not (over and isinstance(weights, xr.DataArray) and self._all_have(over)):
            return None
        new = [dim for dim in weights.dims if dim not in over]
        kept = [key for key, it in weights.coords.items() if not {*it.dims} & {*over}]
        is_plain = all(weights[key].ndim for key in kept) and {*new, *kept}.isdisjoint(
            [*self.dims, *self.coords]
        )
        if len(new) != 1 or weights.ndim != len(over) + 1 or not is_plain:
            return None
        try:
            regions = self._regions(weights, None, are_fractions=False)
        except RequestRefused:  # Such as weights that are negative, or change with time.
            return None
        check_is_not_old(weights)
        reduced = regions._reduce(name, True, keeps_grid_mapping=True)
        return reduced._each(lambda it: it.transposed(sorted(it.dims, key=new.__contains__)))


def grid_variables(lazy: Computation) -> xr.Dataset:
    """The coordinates of `lazy`, and their bounds."""
    companions = lazy._describe().companions
    variables = {name: array.variable for name, array in companions.items()}
    return xr.Dataset(variables, lazy._template().coords)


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

    def _reduce(self, name: str, skipna: bool | None, keeps_grid_mapping: bool = False) -> LazyT:
        share = 0.0 if skipna or skipna is None else None
        method = " ".join([*(f"{dim}:" for dim in self._matrix.old), _CELL_METHODS.get(name, name)])
        template, noted = self._array._template(), functools.cache(self._origin.noted_on)

        def reduced(path: str, variable: Variable) -> Variable:
            statistic, is_extreme = name.replace("std", "var"), name in ("min", "max")
            result = sparse.weighted(variable, [self._matrix], statistic, share, is_extreme)
            if result is variable:
                return variable
            *others, weights = result.node.inputs
            inputs = (*others, noted(weights))
            result = replace(result, node=replace(result.node, inputs=inputs))
            if not keeps_grid_mapping:
                result = sparse.off_its_grid(result, grid_variables(self._array))
            attributes = (template[path] if isinstance(template, xr.Dataset) else template).attrs
            described = {"cell_methods": f"{attributes.get('cell_methods', '')} {method}".strip()}
            if statistic != "var":
                return result.relabel({"attributes": described})
            if name == "var":
                return result.with_quantity(None, described)
            return call("sqrt", [result]).with_quantity(variable, described)

        return self._array._changed(reduced)._with_coordinates(self._coordinates)
