"""Coordinates and attributes that refuse a change in place.

In xarray, `ds.lon.values[...] = ...` and `ds.lon.attrs[...] = ...` change `ds`. A lazy array only
shows what the engine will compute, so such a change would be lost without a word.
"""

from __future__ import annotations

import copy
from collections.abc import Hashable
from typing import Any, NoReturn

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused


def refuse_change(*_: Any, **__: Any) -> NoReturn:
    raise RequestRefused(
        "a lazy array and its coordinates cannot be changed in place\n"
        "  Use assign, assign_coords, assign_attrs or rename, which return a new one. To edit a\n"
        "  coordinate's values, take its copy() first."
    )


class ReadOnlyAttributes(dict[Any, Any]):
    __setitem__ = __delitem__ = __ior__ = refuse_change
    clear = pop = popitem = setdefault = update = refuse_change

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is an ordinary dict."""
        return dict, (dict(self),)


def _read_only_type(plain: type[xr.Variable]) -> type[xr.Variable]:
    """A subclass of `plain` that refuses changes. What is made of its objects is plain again."""

    def viewed(name: str) -> property:
        return property(lambda self: _view(getattr(plain, name).fget(self)), refuse_change)

    def copied(name: str) -> property:
        getter = getattr(plain, name).fget
        return property(lambda self: ReadOnlyAttributes(getter(self)), refuse_change)

    members = {
        "__slots__": (),
        "__new__": lambda _, *args, **kwargs: plain(*args, **kwargs),
        "__reduce_ex__": lambda self, _: (copy.copy, (self.copy(deep=False),)),
        "__setitem__": refuse_change,
        "dims": property(plain.dims.fget, refuse_change),  # type: ignore[attr-defined]
        **{name: viewed(name) for name in ("values", "data")},
        **{name: copied(name) for name in ("attrs", "encoding")},
    }
    return type(plain.__name__, (plain,), members)


_READ_ONLY_TYPES = {plain: _read_only_type(plain) for plain in (xr.Variable, xr.IndexVariable)}


class _ReadOnlyCoordinates(xr.Coordinates):
    __slots__ = ()
    __setitem__ = __delitem__ = update = refuse_change

    def __getitem__(self, key: Hashable) -> xr.DataArray:
        coordinate = super().__getitem__(key)
        if key in self:
            # The coordinates beside it keep their type, since xarray's merges set their attributes.
            coordinate._variable = variable = coordinate.variable.copy(deep=False)
            variable.__class__ = _READ_ONLY_TYPES[type(variable)]
        return coordinate


def coordinates_of(template: xr.DataArray | xr.Dataset) -> xr.Coordinates:
    """The coordinates of `template`, which nothing can change through what is returned."""
    coordinates = _ReadOnlyCoordinates(template.coords.to_dataset().copy(deep=False).coords)
    for variable in coordinates.variables.values():
        variable._attrs = ReadOnlyAttributes(variable.attrs)
        if not isinstance(variable, xr.IndexVariable):
            variable.data = _view(variable.values)
    return coordinates


def _view(values: Any) -> Any:
    view = np.asarray(values).view()
    view.flags.writeable = False
    return view
