"""Assignment in place, as in `x.attrs["units"] = "K"` and `ds["lon"] = ds.lon - 180`.

A lazy object gets the variables that the same change would give a new one. Those who share a
variable with it see a change of attributes or encoding too, as in xarray (journal 4440).
"""

from __future__ import annotations

import copy
import functools
from collections.abc import Callable, Hashable, Mapping
from typing import Any, Self, cast, overload

import xarray as xr

from gridshift.api import encoding, views
from gridshift.api.attributes import attribute_edit, encoding_edit
from gridshift.api.relabel import Relabelling
from gridshift.api.views import Change
from gridshift.errors import RequestRefused


class Assignment(Relabelling):
    """The changes in place that Datasets and DataArrays share."""

    @property
    def coords(self) -> Any:
        """The coordinates, as `xarray.Coordinates`."""
        return views.coordinates_of(self._template(), self)

    @property
    def attrs(self) -> dict[str, Any]:
        """The attributes that the result will have."""
        return views.LiveDict(self._template().attrs, self._change_attributes)

    @attrs.setter
    def attrs(self, new: Mapping[str, Any]) -> None:
        cast(views.LiveDict, self.attrs).replace(new)

    @property
    def encoding(self) -> dict[str, Any]:
        """How the values will be stored, unless `to_zarr` or `to_netcdf` is told otherwise."""
        if self._in_xarray is xr.Dataset:
            return views.LiveDict({"source": str(self._source)}, _change_nothing)
        ((name, variable),) = self._written.items()
        planned = self._describe().parts[name][self._place(name)[1]].encoding
        return views.LiveDict(encoding.shown(variable.node, planned), self._change_encoding)

    @encoding.setter
    def encoding(self, new: Mapping[str, Any]) -> None:
        cast(views.LiveDict, self.encoding).replace(new)

    def __setattr__(self, name: str, value: Any) -> None:
        if name in ("attrs", "encoding") or name.startswith("_"):
            object.__setattr__(self, name, value)
        else:
            raise RequestRefused(
                f"{name} of a lazy array cannot be set in place\n"
                f"  For a variable or a coordinate, write x[{name!r}] = ... For values, use where."
            )

    def __setitem__(self, key: Any, value: Any) -> None:
        if not isinstance(key, str):
            views.refuse_change()
        self._change_coordinates({key: value})

    def __delitem__(self, name: str) -> None:
        self._become(self.drop_vars(name))  # type: ignore[attr-defined]

    @overload
    def copy(self, deep: bool = True, data: None = None) -> Self: ...
    @overload
    def copy(self, deep: bool = True, *, data: Any) -> Any: ...
    def copy(self, deep: bool = True, data: Any = None) -> Any:
        """An object whose changes in place do not reach this one. With `data` it is xarray's."""
        if data is not None:
            return self._expected("copy", lambda x: x.copy(data=data))
        copied = copy.copy(self)
        copied._is_copy = True
        return copied

    def __deepcopy__(self, _: Any) -> Self:
        """Nodes never change, and two calls of a function stay one only if they are shared."""
        return copy.copy(self)

    def assign_attrs(self, *args: Any, **by_name: Any) -> Self:
        """The same values with more attributes, such as the `units` that an expression lacks."""
        assigned, given = copy.copy(self), dict(*args, **by_name)
        if self._in_xarray is xr.Dataset:
            assigned._set_global_attributes({**self.attrs, **given})
        else:
            assigned._edit(next(iter(self._written)), attribute_edit({}, given))
        return assigned

    def drop_encoding(self) -> Self:
        """The same values, which are stored unpacked and in the engine's own way."""
        dropped = copy.copy(self)
        for name, variable in self._written.items():
            planned = self._describe().parts[name][self._place(name)[1]].encoding
            dropped._edit(name, encoding_edit(encoding.shown(variable.node, planned), {}))
            for key in self._template().coords:
                dropped._edit(name, encoding_edit({}, {}, str(key)))
        return dropped

    def _change_attributes(self, change: Change) -> dict[Any, Any]:
        old = self._template().attrs
        change(new := dict(old))
        if self._in_xarray is xr.Dataset:
            self._set_global_attributes(new)
        else:
            self._edit_shared(attribute_edit(old, new))
        return new

    def _change_encoding(self, change: Change) -> dict[Any, Any]:
        old = dict(self.encoding)
        change(new := dict(old))
        self._edit_shared(encoding_edit(old, new))
        return new

    def _change_coordinates(self, given: Mapping[Any, Any]) -> None:
        self._become(self.assign_coords(given))

    def _encoding_of(self, name: Hashable) -> dict[str, Any]:
        """The encoding of the coordinate `name`."""
        each = (encoding.given_for(own.node, str(name)) for own in self._written.values())
        given = next((own for own in each if own is not None), None)
        return dict(self._template().coords.variables[name].encoding if given is None else given)

    def _change_coordinate(
        self, name: Hashable, labels: xr.Variable, part: str, change: Change
    ) -> dict[Any, Any]:
        """Makes a `change` of the "attrs" or the "encoding" of a coordinate, and returns those.

        It reaches each object that shares a variable with this one, if that still has the `labels`.
        """
        holders = [own for own in self._relatives() if own._has_coordinate(name, labels)]
        if not holders:
            change(new := dict(getattr(labels, part)))
            return new
        coordinates = holders[0]._template().coords.variables
        old = coordinates[name].attrs if part == "attrs" else holders[0]._encoding_of(name)
        change(new := dict(old))
        if new.keys() == old.keys() and all(new[key] is old[key] for key in new):
            return new
        # All are worked out first, so that a refusal changes none.
        changed = [own._with_coordinate_part(name, part, new) for own in holders]
        for holder, result in zip(holders, changed, strict=True):
            holder._become(result)
        return new

    def _has_coordinate(self, name: Hashable, labels: xr.Variable) -> bool:
        ours = self._template().coords.variables.get(name)
        is_alike = ours is not None and (ours.dims, ours.dtype) == (labels.dims, labels.dtype)
        return is_alike and bool(ours.to_base_variable().equals(labels))

    def _with_coordinate_part(self, name: Hashable, part: str, new: dict[Any, Any]) -> Self:
        if part == "attrs":
            given = {
                key: encoding.given_for(it.node, str(name)) for key, it in self._written.items()
            }
            call = functools.partial(_with_coordinate_attributes, name, new)
            changed = self._as_xarray_does(f"change the attributes of {name}", call)
        else:
            given, changed = dict.fromkeys(self._written, new), copy.copy(self)
        for key, settings in given.items():
            if settings is not None:
                changed._edit(key, encoding_edit({}, settings, str(name)))
        return changed


def _with_coordinate_attributes(name: Hashable, attrs: dict[Any, Any], like: Any) -> Any:
    like.coords.variables[name].attrs = attrs
    return like


def _change_nothing(change: Callable[[dict[Any, Any]], Any]) -> dict[Any, Any]:
    """The encoding of a Dataset says nothing that a job could follow."""
    change(new := {"source": None})
    if given := [key for key, value in new.items() if value and key != "source"]:
        raise RequestRefused(
            f"the encoding of a Dataset cannot have {given[0]!r}\n  Set that of a variable."
        )
    return {}
