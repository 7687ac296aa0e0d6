"""xarray's methods that are written in terms of the others, and need nothing of the engine."""

from __future__ import annotations

import functools
import operator
from collections.abc import Callable, Mapping
from typing import Any, Self, TypeVar, cast

import numpy as np
import xarray as xr

from gridshift.api.bookkeeping import of_xarray
from gridshift.api.combining import Combining
from gridshift.api.dot import dot
from gridshift.api.expressions import call
from gridshift.api.grouping import Groupable
from gridshift.api.indexers import as_names
from gridshift.api.reductions import Dims
from gridshift.api.reindex import with_attributes_of
from gridshift.api.time_axis import time_unit
from gridshift.api.variable import Variable
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused

T = TypeVar("T")

_MAX_TESTED_NUMBERS = 128
"""No expression has room for more."""


class Shorthands(Combining, Groupable):
    """The shorthands that Datasets and DataArrays share."""

    def pipe(
        self, func: Callable[..., T] | tuple[Callable[..., T], str], *args: Any, **kwargs: Any
    ) -> T:
        """`func(self, *args, **kwargs)`, here and now. With `(func, name)`, `self` is a keyword."""
        if isinstance(func, tuple):
            return func[0](*args, **kwargs, **{func[1]: self})
        return func(self, *args, **kwargs)

    def any(self, dim: Dims = None) -> Self:
        """Whether any element is true. As in NumPy, NaN is."""
        result: Self = self.astype(bool).max(dim)
        return result

    def all(self, dim: Dims = None) -> Self:
        """Whether all elements are true."""
        result: Self = self.astype(bool).min(dim)
        return result

    def isin(self, test_elements: Any) -> Self:
        """Whether each element equals one of a few numbers."""
        numbers = np.unique(np.asarray(test_elements))
        if not 0 < numbers.size <= _MAX_TESTED_NUMBERS:
            raise RequestRefused(f"isin takes from 1 to {_MAX_TESTED_NUMBERS} numbers")
        result: Self = functools.reduce(operator.or_, (self == number for number in numbers))
        return result

    def drop_sel(
        self, labels: Mapping[str, Any] | None = None, *, errors: str = "raise", **by_name: Any
    ) -> Self:
        """All but the elements with these labels."""
        given = {**(labels or {}), **by_name}
        return self._take_as(lambda eager: eager.drop_sel(given, errors=errors), given, read=())

    def drop_isel(self, indexers: Mapping[str, Any] | None = None, **by_name: Any) -> Self:
        """All but the elements at these positions."""
        given = {**(indexers or {}), **by_name}
        return self._take_as(lambda eager: eager.drop_isel(given), given, read=())

    def drop_duplicates(self, dim: Any, *, keep: Any = "first") -> Self:
        """One element for each label of `dim`, as after concatenating periods that overlap."""
        return self._take_as(lambda eager: eager.drop_duplicates(dim, keep=keep), as_names(dim))

    def head(self, indexers: Any = None, **by_name: int) -> Self:
        """The first so many elements along some dimensions, or 5 along each."""
        return self._take_as(
            lambda eager: eager.head(indexers, **by_name), by_name or self.dims, read=()
        )

    def tail(self, indexers: Any = None, **by_name: int) -> Self:
        """The last so many elements along some dimensions, or 5 along each."""
        return self._take_as(
            lambda eager: eager.tail(indexers, **by_name), by_name or self.dims, read=()
        )

    def thin(self, indexers: Any = None, **by_name: int) -> Self:
        """Every nth element along some dimensions."""
        return self._take_as(
            lambda eager: eager.thin(indexers, **by_name), by_name or self.dims, read=()
        )

    def roll(
        self, shifts: Mapping[str, int] | None = None, roll_coords: bool = False, **by_name: int
    ) -> Self:
        """Moves the elements around a circle, and with `roll_coords` their labels too."""
        for dim, shift in {**(shifts or {}), **by_name}.items():
            positions = np.roll(self._positions(dim), shift)
            self = self.isel({dim: positions}) if roll_coords else self._moved(dim, positions)
        return self.copy()

    def shift(
        self, shifts: Mapping[str, int] | None = None, fill_value: Any = None, **by_name: int
    ) -> Self:
        """Moves the elements towards later labels, and fills in NaN or `fill_value`."""
        shifted, templates = self.copy(), self._templates_by_name()
        fill_value = self._in_own_types(fill_value)
        for dim, shift in {**(shifts or {}), **by_name}.items():
            wanted = self._positions(dim) - shift
            nearest = wanted.clip(0, wanted.size - 1)
            exists = xr.DataArray(wanted == nearest, dims=dim)
            shifted = shifted._moved(dim, nearest)._filled(exists, fill_value, templates)
        return shifted

    def round(self, decimals: int = 0) -> Self:
        """The elements, rounded to so many decimals. Halves go to the even neighbour."""
        templates, scale = self._templates_by_name(), 10.0 ** abs(decimals)
        there, back = ("multiply", "divide")[:: -1 if decimals < 0 else 1]

        def rounded(name: str, variable: Variable) -> Variable:
            is_float = (dtype := templates[name].dtype).kind == "f"
            if dtype.kind == "b":  # NumPy makes float16 of them.
                return call("rint", [variable])
            if not is_float and decimals >= 0:  # A saved plan may meet floats, which have no `~`.
                return variable.requiring(call("invert", [variable]))
            result = call(back, [call("rint", [call(there, [variable, scale])]), scale])
            result = result if is_float else call(dtype.name.replace("uint64", "int64"), [result])
            return with_attributes_of(result, variable, templates[name].attrs)

        return self._changed(rounded)

    def differentiate(self, coord: str, edge_order: int = 1, datetime_unit: Any = None) -> Self:
        """The derivative along a dimension, by `numpy.gradient`'s differences.

        Along time it is per `datetime_unit`, such as "D". As in xarray, the default is the unit of
        the labels' type, and for dates of cftime the second.
        """
        if edge_order != 1 or (coord in self.coords and coord not in self.dims):
            return cast(Self, InXarray(self).differentiate(coord, edge_order, datetime_unit))
        here, labels = self._positions(coord), self._coordinate(coord).values
        if labels.dtype.kind in "Mm" or hasattr(labels[0], "calendar"):
            is_cftime = labels.dtype.kind == "O"
            unit: Any = datetime_unit or time_unit(labels)
            elapsed = labels - labels.min()
            labels = (elapsed.astype("m8[us]") if is_cftime else elapsed) / np.timedelta64(1, unit)
        if labels.dtype.kind not in "iuf" or here.size < 2:
            raise RequestRefused(f"differentiate needs two or more numbers as labels of {coord}")
        if not np.diff(labels).all():
            raise RequestRefused(f"{coord} repeats a label, so there is no slope there")
        lower, upper = (here - 1).clip(0), (here + 1).clip(None, here[-1])
        floats = self * 1.0  # As in NumPy, a difference of integers need not fit their type.
        before, after = floats._moved(coord, lower), floats._moved(coord, upper)
        is_even, labels = not np.ptp(np.diff(labels)), labels.astype("f8")
        behind, ahead = (
            xr.DataArray(step, dims=coord)
            for step in (labels - labels[lower], labels[upper] - labels)
        )
        slope = (after - before) / (behind + ahead)
        if not is_even:
            # Between uneven steps, the slope is that of the parabola through three points.
            # Each has one weight, as in NumPy, so that an infinity does not cancel itself.
            is_end, span = (behind == 0) | (ahead == 0), behind + ahead
            inner = before * (-ahead / (behind * span)) + after * (behind / (ahead * span))
            slope = slope.where(is_end, inner + self * ((ahead - behind) / (behind * ahead)))
        slopes = self._changed(lambda name, it: slope._operand(name) if coord in it.dims else it)
        return slopes if coord in self.coords else slopes.assign_coords({coord: here})

    def _positions(self, dim: str) -> np.ndarray:
        if dim not in self.sizes:
            raise RequestRefused(f"there is no dimension {dim!r}; choose from {self.dims}")
        return np.arange(self.sizes[dim])

    def _moved(self, dim: str, positions: np.ndarray) -> Self:
        """The elements at `positions`, under the coordinates that `dim` has now."""
        templates = self._templates_by_name()

        def relabelled(name: str, moved: Variable) -> Variable:
            along = [str(key) for key, it in templates[name].coords.items() if dim in it.dims]
            # Without labels, the engine would take the moved elements for other ones.
            moved = moved if dim in along else moved.without_coordinates({dim} & {*moved.dims})
            return moved.with_coordinates(along, of=self._operand(name))

        return self.isel({dim: positions})._changed(relabelled)


class ArrayShorthands(Shorthands):
    """The shorthands that only DataArrays have here."""

    @property
    def T(self) -> Self:
        """The same elements with their dimensions in reverse order."""
        return self.transpose()

    def dot(self, other: Any, dim: Dims = None) -> Self:
        """The sum of the products along `dim`, by default the dimensions that both have."""
        result: Self = dot(self, other, dim=dim)
        return result

    def __matmul__(self, other: Any) -> Self:
        return self.dot(other)

    def __rmatmul__(self, other: Any) -> Self:
        result: Self = dot(other, self)
        return result


class DatasetShorthands(Shorthands):
    """The shorthands that only Datasets have."""

    rename_vars = of_xarray("rename_vars", "Gives variables and coordinates other names.")
    rename_dims = of_xarray(
        "rename_dims", "Renames dimensions. Their coordinates keep their names."
    )
    set_coords = of_xarray("set_coords", "Makes coordinates of variables.")
    reset_coords = of_xarray("reset_coords", "Makes variables of coordinates, or drops those.")
    filter_by_attrs = of_xarray("filter_by_attrs", "The variables that have these attributes.")

    def drop_dims(self, drop_dims: Any, *, errors: str = "raise") -> Self:
        """The Dataset without the variables and the coordinates that have these dimensions."""
        of_text = {dim for own in self._unreadable.values() for dim in own.text_dims}
        bounds = self._describe().companions
        unseen = of_text | {dim for own in bounds.values() for dim in own.dims}
        dims = [dim for dim in as_names(drop_dims) if dim in self.dims or dim not in unseen]
        edges = {*as_names(drop_dims)} - {*self.dims}
        expected = self._expected("drop", lambda x: x.drop_dims(dims, errors=errors))
        dropped = [name for name in self._written if name not in expected]
        kept: Self = self.drop_vars(
            dropped + [key for key in bounds if edges & {*bounds[key].dims}]
        )
        kept._drop_text_along(as_names(drop_dims))
        return kept
