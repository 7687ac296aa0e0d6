"""xarray's `interp`, `interp_like` and `integrate`, whose weights follow from the labels."""

from __future__ import annotations

import functools
from collections.abc import Mapping, Sequence
from typing import Any, Self, cast

import numpy as np
import xarray as xr

from gridshift.api import cell_bounds, sparse
from gridshift.api.expressions import call
from gridshift.api.indexers import as_names
from gridshift.api.missing_files import guards, long_steps_around
from gridshift.api.operands import literal
from gridshift.api.reindex import Reindexing, are_same
from gridshift.api.time_axis import as_numbers, time_unit
from gridshift.api.variable import Aggregate, Variable
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused
from gridshift.weights.matrix import Matrix, Stencil, linear, nearest, placed


class Interpolating(Reindexing):
    """The methods that take the values between labels to lie on straight lines."""

    def interp(
        self,
        coords: Mapping[str, Any] | None = None,
        method: str = "linear",
        assume_sorted: bool = False,
        kwargs: Mapping[str, Any] | None = None,
        **by_name: Any,
    ) -> Self:
        """The values at other labels. DataArrays along a common dimension give points.

        Beyond the labels the result is NaN, unless `kwargs` is `{"fill_value": "extrapolate"}`.
        Longitudes do not wrap, as they do in `regrid`. Other methods than "linear" and "nearest",
        and other `kwargs`, run as xarray's own.
        """
        wanted, options = {**(coords or {}), **by_name}, dict(kwargs or {})
        fill = str(options.pop("fill_value", "nan"))
        extrapolates, has_options = (
            fill == "extrapolate",
            options.pop("bounds_error", None) or options,
        )
        if method not in ("linear", "nearest") or has_options or fill not in ("nan", "extrapolate"):
            return cast(Self, InXarray(self).interp(wanted, method, assume_sorted, kwargs))
        self, wanted = self._meeting(*wanted.values())._with_date_types_of(wanted)
        self._check_are_not_stacked("interpolate", wanted)
        known = self._template().coords.to_dataset()
        unlabelled = [dim for dim in wanted if dim in self.sizes and dim not in known.coords]
        known = known.assign_coords({dim: np.arange(self.sizes[dim]) for dim in unlabelled})
        # xarray interpolates text that it holds as objects, and drops NumPy's own type of strings.
        texts = {name: at for name, at in known.variables.items() if at.dtype.kind == "T"}
        known = known.assign_coords({name: at.astype(object) for name, at in texts.items()})
        try:
            expected = self._expected(
                "interpolate", lambda _: known.interp(wanted, method, kwargs=dict(kwargs or {}))
            ).variables
        except ImportError as error:
            raise RequestRefused(
                "xarray needs SciPy to interpolate the array's auxiliary coordinates\n"
                "  Install that, or use reset_coords(drop=True) first."
            ) from error
        points: dict[str, Any] = {dim: _points(known, dim, at) for dim, at in wanted.items()}
        moved = {dim: at for dim, at in points.items() if not at.equals(known.variables[dim])}

        @functools.cache
        def matrix(group: tuple[str, ...]) -> Matrix:
            return _matrix(group, known, moved, self.sizes, method, extrapolates)

        def interpolated(variable: Variable) -> Variable:
            if variable.is_boolean and points.keys() & variable.dims:
                raise RequestRefused("booleans cannot be interpolated\n  Use astype(float) first.")
            matrices = [matrix(group) for group in _coupled(moved, variable.dims)]
            result = sparse.weighted(variable, matrices, "sum", keeps_float32=method == "nearest")
            order = [str(new) for dim in variable.dims for new in _dims_at(dim, moved)]
            scalars = [dim for dim in result.dims if dim not in order]
            return result.squeezed(scalars).transposed(list(dict.fromkeys(order)))

        new_dims = {dim for at in moved.values() for dim in at.dims}
        coordinates = {
            name: labels
            for name, labels in expected.items()
            if name not in known.coords
            or name in unlabelled
            or (new_dims | moved.keys()).intersection(known[name].dims)
            or (name in wanted and not are_same(labels, known.variables[name]))
        }
        pinned = self._pinned([*wanted, *new_dims], coordinates)
        unmoved = {
            name: coordinates[name] for name in coordinates.keys() & points.keys() - moved.keys()
        }
        bounds = cell_bounds.by_label(self, unmoved)
        result = pinned._each(interpolated)._with_coordinates(coordinates, bounds)
        for dim, at in moved.items():
            pairs = long_steps_around(at, known.variables[dim])
            result = result._guarded(guards(self, dim, pairs, at.dims))
        return result

    def interp_like(
        self,
        other: Any,
        method: str = "linear",
        assume_sorted: bool = False,
        kwargs: Mapping[str, Any] | None = None,
    ) -> Self:
        """The values at the labels that `other` has along the dimensions of both."""
        if not hasattr(other, "indexes"):
            raise RequestRefused(f"interp_like takes an array or a Dataset, not {other!r}")
        labels = {dim: other.coords[dim].variable for dim in self.dims if dim in other.indexes}
        # As in xarray, text and the dates of cftime are only looked up.
        exact = {dim: labels.pop(dim) for dim in list(labels) if labels[dim].dtype.kind in "OUSTb"}
        differing = {
            dim: at.values for dim, at in exact.items() if not at.equals(self.coords[dim].variable)
        }
        return (self.reindex(differing) if differing else self).interp(
            labels, method, assume_sorted, kwargs
        )

    def integrate(self, coord: str | Sequence[str], datetime_unit: Any = None) -> Self:
        """The integral along each coordinate, by the trapezoidal rule. A missing value gives NaN.

        Dates count in `datetime_unit`, such as "D" or "s".
        """
        for name in as_names(coord):
            if name not in {*self.coords, *self.dims} or self._coordinate(name).ndim != 1:
                raise RequestRefused(f"integrate takes a coordinate of one dimension, not {name}")
            labels = self._coordinate(name).variable
            unit = datetime_unit or time_unit(labels.values)
            steps = np.diff(as_numbers(labels, labels.values[0], unit))
            widths = (np.append(steps, 0) + np.append(0, steps)) / 2
            self = self._pinned(labels.dims)._each(
                functools.partial(_integral, widths=xr.DataArray(widths, dims=labels.dims))
            )
        return self


def _points(known: xr.Dataset, dim: str, at: Any) -> xr.Variable:
    """The values of the indexer `at`, as xarray reads them among the `known` labels of `dim`.

    xarray labels its result with the coordinates of a DataArray, which need not be its values.
    """
    bare = at.variable if isinstance(at, xr.DataArray) else at
    labels = xr.Dataset(coords={dim: known.variables[dim]})
    return labels.interp({dim: bare}).variables[dim].to_base_variable()


def _integral(variable: Variable, widths: xr.DataArray) -> Variable:
    """An exact sum, which unlike sparse weights needs no reader to hold the whole dimension."""
    if (dim := str(widths.dims[0])) not in variable.dims:
        return variable
    how = Aggregate([{"name": "sum"}], (dim,), min_count="all" if widths.size > 1 else None)
    return call("multiply", [variable, literal(widths)]).aggregate(how).with_quantity(None)


def _dims_at(dim: str, points: Mapping[str, xr.Variable]) -> tuple[Any, ...]:
    """The dimensions that take the place of `dim`."""
    return points[dim].dims if dim in points else (dim,)


def _coupled(points: Mapping[str, xr.Variable], dims: Sequence[str]) -> list[tuple[str, ...]]:
    """The groups of `dims` that are interpolated together, since their `points` share one."""
    groups: list[tuple[str, ...]] = []
    for dim in dims:
        new = set(_dims_at(dim, points))
        met = [group for group in groups if any(new & {*_dims_at(old, points)} for old in group)]
        joined = tuple(old for old in dims if old == dim or any(old in group for group in met))
        groups = [*(group for group in groups if group not in met), joined]
    return [group for group in groups if points.keys() & group]


def _matrix(
    group: Sequence[str],
    known: xr.Dataset,
    points: Mapping[str, xr.Variable],
    sizes: Mapping[Any, int],
    method: str,
    extrapolates: bool,
) -> Matrix:
    """The weights for a `group` of dimensions. Points lie along those that have none."""
    moved = [dim for dim in group if dim in points]
    new = {str(new): size for dim in moved for new, size in points[dim].sizes.items()}
    new, stencils = new or {f"one {group[0]}": 1}, {}
    if not all(new.values()):
        raise RequestRefused(f"there are no labels to interpolate {moved[0]} to")
    for dim in group:
        if dim not in points:
            if new[dim] != sizes[dim]:
                raise RequestRefused(f"the points do not have the array's length along {dim}")
            positions = np.arange(sizes[dim]).reshape(
                [-1 if own == dim else 1 for own in new] + [1]
            )
            stencils[dim] = Stencil(positions, np.ones(positions.shape))
            continue
        origin = known[dim].values[0]
        labels, order = np.unique(as_numbers(known.variables[dim], origin), return_index=True)
        if len(labels) < max(2, sizes[dim]) or not np.isfinite(labels).all():
            raise RequestRefused(f"interp needs two or more labels along {dim}, each only once")
        labels_at: Any = points[dim]
        at = as_numbers(labels_at.set_dims(list(new)), origin)
        is_inside = np.isfinite(at) if extrapolates else (labels[0] <= at) & (at <= labels[-1])
        if method == "nearest" and known[dim].dtype == "float32" and len(group) == 1:
            labels = labels.astype("float32")  # SciPy finds the midpoints in the labels' own type.
        stencil = (linear if method == "linear" else nearest)(labels, at)
        stencils[dim] = placed(stencil, order, is_inside)
    return Matrix.of_stencils(stencils, sizes, new)
