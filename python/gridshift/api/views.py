"""The attributes and coordinates that a lazy array hands out.

In xarray, `ds.lon.attrs[...] = ...` and `ds.lon.values[...] = ...` change `ds`. A lazy array only
shows what the engine will compute, so each change must reach its owner, or be refused.
"""

from __future__ import annotations

import copy
import functools
from collections.abc import Callable, Hashable, Mapping
from typing import Any, NoReturn

import numpy as np
import xarray as xr

from gridshift.boundary import entry
from gridshift.errors import RequestRefused

Change = Callable[[dict[Any, Any]], Any]
"""Changes a dict in place."""


@entry
def refuse_change(*_: Any, **__: Any) -> NoReturn:
    raise RequestRefused(
        "these values cannot be changed in place\n"
        '  Use where, or assign new ones, as in ds["lon"] = ds.lon - 180. To edit those of a\n'
        "  coordinate or an attribute, take their copy() first."
    )


class _ReadOnlyList(list[Any]):
    __setitem__ = __delitem__ = __iadd__ = __imul__ = refuse_change
    append = clear = extend = insert = pop = remove = reverse = sort = refuse_change

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (list(self),)


def _forwarded(name: str) -> Callable[..., Any]:
    def method(self: LiveDict, *args: Any, **kwargs: Any) -> Any:
        returned = []
        self._apply(lambda plain: returned.append(getattr(plain, name)(*args, **kwargs)))
        return self if name == "__ior__" else returned[0]

    return entry(method)


class LiveDict(dict[Any, Any]):
    """A dict that has its owner make each change, and then shows the outcome."""

    __setitem__, __delitem__, __ior__ = map(_forwarded, ("__setitem__", "__delitem__", "__ior__"))
    clear, pop, popitem = map(_forwarded, ("clear", "pop", "popitem"))
    setdefault, update = map(_forwarded, ("setdefault", "update"))

    def __init__(self, shown: Mapping[Any, Any], make: Callable[[Change], Mapping[Any, Any]]):
        self._make = make
        self._show(shown)

    def replace(self, new: Mapping[Any, Any] | None) -> None:
        """Makes `new` the whole content, in one change."""
        given = dict(new or {})
        self._apply(lambda plain: plain.clear() or plain.update(given))  # type: ignore[func-returns-value]

    def _apply(self, change: Change) -> None:
        self._show(self._make(change))

    def _show(self, shown: Mapping[Any, Any]) -> None:
        dict.clear(self)
        for key, value in shown.items():
            dict.__setitem__(self, key, _ReadOnlyList(value) if isinstance(value, list) else value)

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is an ordinary dict."""
        return dict, (dict(self),)


def _read_only_type(plain: type[xr.Variable]) -> type[xr.Variable]:
    """A subclass of `plain` that refuses new values. What is made of its objects is plain."""

    def viewed(name: str) -> property:
        return property(lambda self: _view(getattr(plain, name).fget(self)), refuse_change)

    def live(name: str) -> property:
        getter = getattr(plain, name).fget
        return property(getter, lambda self, new: getter(self).replace(new))

    members = {
        "__slots__": (),
        "__new__": lambda _, *args, **kwargs: plain(*args, **kwargs),
        "__reduce_ex__": lambda self, _: (copy.copy, (self.copy(deep=False),)),
        "__setitem__": refuse_change,
        "dims": property(plain.dims.fget, refuse_change),  # type: ignore[attr-defined]
        **{name: viewed(name) for name in ("values", "data")},
        **{name: live(name) for name in ("attrs", "encoding")},
    }
    return type(plain.__name__, (plain,), members)


_READ_ONLY_TYPES = {plain: _read_only_type(plain) for plain in (xr.Variable, xr.IndexVariable)}


class _Coordinates(xr.Coordinates):
    __slots__ = ("_owner",)
    _owner: Any

    @entry
    def __setitem__(self, key: Hashable, value: Any) -> None:
        self.update({key: value})

    @entry
    def update(self, other: Mapping[Any, Any]) -> None:
        if not hasattr(self, "_owner"):  # xarray has made this object, as a copy.
            return super().update(other)
        self._owner._change_coordinates(other)
        self._data = self._owner.coords._data

    def __delitem__(self, key: Hashable) -> None:
        if key not in self or not hasattr(self, "_owner"):
            return super().__delitem__(key)
        del self._owner[key]
        self._data = self._owner.coords._data

    def __reduce__(self) -> tuple[Any, ...]:
        return xr.Coordinates, (self.to_dataset().copy().coords,)

    def __getitem__(self, key: Hashable) -> xr.DataArray:
        coordinate = super().__getitem__(key)
        if key in self and hasattr(self, "_owner"):
            # The coordinates beside it keep their type, since xarray's merges set their attributes.
            coordinate._variable = variable = coordinate.variable.copy(deep=False)
            own = self.variables[key]
            variable._attrs, variable._encoding = own._attrs, own._encoding
            variable.__class__ = _READ_ONLY_TYPES[type(variable)]
        return coordinate


def coordinates_of(template: xr.DataArray | xr.Dataset, owner: Any) -> xr.Coordinates:
    """The coordinates of `template`, which pass each change on to the lazy array `owner`."""
    coordinates = _Coordinates(template.coords.to_dataset().copy(deep=False).coords)
    coordinates._owner, known = owner, owner._template().coords.variables
    for name, variable in coordinates.variables.items():
        labels = template.coords.variables[name]
        change = functools.partial(owner._change_coordinate, name, labels)
        settings = owner._encoding_of(name) if name in known else labels.encoding
        variable._attrs, variable._encoding = (
            LiveDict(shown, functools.partial(change, part) if name in known else refuse_change)
            for part, shown in (("attrs", labels.attrs), ("encoding", settings))
        )
        # Asking for the values of a lazy coordinate would compute it. But xarray takes objects for
        # dates only once they are loaded.
        is_loaded = variable._in_memory or variable.dtype.hasobject
        if not isinstance(variable, xr.IndexVariable) and is_loaded:
            variable.data = _view(variable.values)
    return coordinates


def _view(values: Any) -> Any:
    view = np.asarray(values).view()
    view.flags.writeable = False
    return view
