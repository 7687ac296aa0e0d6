"""What a lazy result looks like before it is computed: its sizes, coordinates and attributes.

They all come from one *template*, which is the xarray object that `compute` would return, but
without values. The engine makes it from the metadata that it would write (journal 145).
"""

from __future__ import annotations

import html
from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Mapping, Sequence
from types import MappingProxyType
from typing import Any, cast

import numpy as np
import xarray as xr

from gridshift.engine.units import size
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.escape import escape


class Schema(ABC):
    """xarray's properties and views. The first use reads the source's metadata, and no data."""

    @property
    def sizes(self) -> Mapping[Hashable, int]:
        """The length of each dimension."""
        sizes: Mapping[Hashable, int] = self._template().sizes
        return sizes

    @property
    def coords(self) -> Any:
        """The coordinates, as `xarray.Coordinates`."""
        return self._template().copy(deep=False).coords

    @property
    def indexes(self) -> Any:
        """The pandas index of each dimension that has labels."""
        return self._template().indexes

    @property
    def attrs(self) -> dict[str, Any]:
        """The attributes that the result will have."""
        return cast(dict[str, Any], MappingProxyType(self._template().attrs))

    @property
    def nbytes(self) -> int:
        """The size that the result would have in memory."""
        return int(self._template().nbytes)

    def __setattr__(self, name: str, value: Any) -> None:
        if not name.startswith("_"):
            raise RequestRefused(f"{name} cannot be set in place\n  Set it on an earlier step.")
        super().__setattr__(name, value)

    def __repr__(self) -> str:
        name = f"gridshift.{type(self).__name__}"
        try:
            shown = _for_display(self._template())
        except GridshiftError as error:
            return f"<{name} {escape(self._summary())}>\nIt cannot be computed: {error}"
        return escape(repr(shown).replace(f"xarray.{type(shown).__name__}", name, 1))

    def _repr_html_(self) -> str:
        try:
            shown = _for_display(self._template())
        except GridshiftError:
            return f"<pre>{html.escape(repr(self))}</pre>"
        page: str = shown._repr_html_()
        title = f"gridshift.{type(self).__name__} ({size(shown.nbytes)})"
        return page.replace(f"xarray.{type(shown).__name__}<", f"{title}<", 1)

    def _coordinate(self, name: str) -> xr.DataArray:
        """The coordinate `name`, which may be one of xarray's virtual ones, as "time.month" is."""
        template = self._template()
        coordinate: xr.DataArray = (self.coords if name in template.coords else template)[name]
        return coordinate

    @abstractmethod
    def _template(self) -> Any:
        """What `compute` would return, with zeros that take no memory for values."""

    @abstractmethod
    def _summary(self) -> str:
        """The variables and their source, for when there is no template."""


class ArraySchema(Schema):
    """The properties that only one array has."""

    @property
    def shape(self) -> tuple[int, ...]:
        """The length of each dimension, in the order of `dims`."""
        return tuple(self._template().shape)

    @property
    def ndim(self) -> int:
        """The number of dimensions."""
        return len(self.shape)

    @property
    def size(self) -> int:
        """The number of elements."""
        return int(self._template().size)

    @property
    def dtype(self) -> np.dtype[Any]:
        """The type that the computed values will have."""
        dtype: np.dtype[Any] = self._template().dtype
        return dtype


def without_values(stored: xr.Dataset) -> xr.Dataset:
    """`stored` with its coordinates in memory, and zeros for the chunks that are not written."""
    template: xr.Dataset = _with_data(stored, _zeros)
    # The last line is the engine's note of a job, which has not run.
    if earlier := template.attrs.pop("history", "").rpartition("\n")[0]:
        template.attrs["history"] = earlier
    return template.load()


def with_room_for_nan(part: xr.Dataset) -> xr.Dataset:
    """xarray cannot fill the gaps of an auxiliary coordinate that has NumPy's type of strings."""
    names = [name for name in part.coords if name not in part.xindexes]
    text = [name for name in names if part[name].ndim and part[name].dtype.kind == "T"]
    return part.assign_coords({name: part[name].variable.astype(object) for name in text})


def outer_join(parts: Sequence[xr.Dataset]) -> xr.Dataset:
    """One Dataset with the variables of all `parts`, and with all their labels."""
    parts = [*map(with_room_for_nan, parts)] if parts[1:] else parts
    joined = xr.merge(parts, compat="minimal", join="outer", combine_attrs="override")
    conflicting = {name for part in parts for name in part.variables} - joined.variables.keys()
    for name, labels in joined.coords.items():
        if str(labels.attrs.get("bounds")) in conflicting:
            joined = joined.copy()
            del joined.variables[name].attrs["bounds"]
    return joined


def merge_parts(parts: Mapping[str, xr.Dataset]) -> xr.Dataset:
    """As in xarray, labels that differ are joined. Without Dask, that loads the values."""
    first, *others = parts.values()
    if not others:
        return first
    try:
        return outer_join([first, *others])
    except TypeError as error:  # Such as labels of text beside numbers.
        raise cannot_be_joined(error) from error


def merge_templates(parts: Mapping[str, xr.Dataset]) -> xr.Dataset:
    """What merging `parts` gives. Their values are not joined, since that would take memory."""
    try:
        return _merged_templates(parts)
    except (ValueError, TypeError) as error:
        raise cannot_be_joined(error) from error


def cannot_be_joined(error: Exception) -> RequestRefused:
    return RequestRefused(
        f"the variables cannot be joined: {error}\n  Put them in the groups of a DataTree."
    )


def _merged_templates(parts: Mapping[str, xr.Dataset]) -> xr.Dataset:
    labels = [part.drop_vars(part.data_vars) for part in parts.values()]
    merged = outer_join(labels)
    variables = {}
    for part in parts.values():
        for name, array in part.data_vars.items():
            shape = tuple(merged.sizes.get(dim, size) for dim, size in array.sizes.items())
            has_gaps = shape != array.shape and array.dtype.kind in "biu"
            dtype = array[(slice(0),) * array.ndim].where(False).dtype if has_gaps else array.dtype
            variables[name] = (array.dims, _zeros(shape, dtype), array.attrs)
    return merged.assign(variables)


def _zeros(shape: tuple[int, ...], dtype: np.dtype[Any]) -> np.ndarray:
    return np.broadcast_to(np.zeros((), dtype), shape)


def _with_data(template: Any, make: Callable[[tuple[int, ...], np.dtype[Any]], Any]) -> Any:
    if isinstance(template, xr.DataTree):
        return template.map_over_datasets(lambda dataset: _with_data(dataset, make))
    if isinstance(template, xr.DataArray):
        return template.copy(deep=False, data=make(template.shape, template.dtype))
    data = {name: make(array.shape, array.dtype) for name, array in template.data_vars.items()}
    return template.copy(deep=False, data=data)


def _for_display(template: Any) -> Any:
    return _with_data(template, _NotComputed)


class _NotComputed:
    """A duck array that xarray shows in place of values."""

    def __init__(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.shape, self.dtype, self.ndim = shape, dtype, len(shape)

    def __array_function__(self, *_: Any, **__: Any) -> Any:
        return NotImplemented

    __array_ufunc__ = __array_function__

    def __repr__(self) -> str:
        return f"{self.dtype} values, not computed yet: call compute(), to_zarr() or to_netcdf()"

    def _repr_inline_(self, _max_width: int) -> str:
        return "not computed"
