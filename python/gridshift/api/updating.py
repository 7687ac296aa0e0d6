"""A Dataset as a dict of variables, which can be added, replaced and mapped."""

from __future__ import annotations

import copy
from collections.abc import (
    Callable,
    Hashable,
    ItemsView,
    Iterable,
    Iterator,
    KeysView,
    Mapping,
    ValuesView,
)
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, Literal, cast

import xarray as xr

from gridshift.api import joins, views
from gridshift.api.in_place import MEMORY, METADATA, VALUES
from gridshift.api.indexers import as_names
from gridshift.api.logical_plan import with_all_inputs
from gridshift.api.reductions import is_false
from gridshift.api.shorthands import DatasetShorthands, Shorthands
from gridshift.api.units import without
from gridshift.errors import RequestRefused
from gridshift.escape import escape

if TYPE_CHECKING:
    from gridshift.api.dataset import DataArray, Dataset


class Updating(DatasetShorthands):
    """The methods of `Dataset`, its only subclass, that rest on its variables by name."""

    def __iter__(self) -> Iterator[str]:
        return iter(self._written)

    def __contains__(self, name: object) -> bool:
        """Whether there is a variable or a coordinate of that name."""
        return name in self._written or name in self.coords or name in self._describe().companions

    def __len__(self) -> int:
        return len(self._written)

    def keys(self) -> KeysView[str]:
        """The names of the variables."""
        return self._written.keys()

    def items(self) -> ItemsView[str, DataArray]:
        """The variables with their names."""
        return self.data_vars.items()

    @property
    def data_vars(self: Any) -> Mapping[str, DataArray]:
        """The lazy variables, by name."""
        return MappingProxyType({name: self[name] for name in self})

    def _left_out(self) -> dict[str, str]:
        """The variables of the sources that cannot be read, each with the reason."""
        nodes = with_all_inputs(variable.node for variable in self._written.values())
        sources = (node.opened for node in nodes if node.opened)
        reasons = {name: reason for opened in sources for name, reason in opened.left_out.items()}
        return reasons | {name: own.reason for name, own in self._unreadable.items()}

    def _lacks(self, key: Any) -> RequestRefused:
        for name, reason in without(self._written, self._left_out()).items():
            if name in as_names(key):
                return RequestRefused(escape(f"{name} cannot be read: {reason}"))
        return RequestRefused(f"there is no variable {key!r}; choose from {list(self)}")

    def drop_vars(
        self: Any, names: Any, *, errors: Literal["raise", "ignore"] = "raise"
    ) -> Dataset:
        """The Dataset without some of its variables and coordinates."""
        names = as_names(names(self) if callable(names) else names)
        left_out = without(self.coords, self._left_out()) if {*names} - {*self} else {}
        others = [name for name in names if name not in self._written and name not in left_out]
        if errors == "raise" and (unknown := [name for name in others if name not in self]):
            raise self._lacks(unknown)
        kept = self[[name for name in self if name not in names]]._without_coordinates(others)
        self._share_with(kept)
        kept._unreadable, kept._is_whole = without(names, self._unreadable), self._is_whole
        return cast("Dataset", kept)

    def rename(self: Any, name_dict: Mapping[str, str] | None = None, **by_name: str) -> Dataset:
        """The Dataset with other names for some of its variables, dimensions and coordinates."""
        names = {**(name_dict or {}), **by_name}
        if labels := {old: new for old, new in names.items() if old not in self._written}:
            self._expected("rename", lambda x: x.rename(names))
        renamed = self._renamed(labels) if labels else copy.copy(self)
        variables = {names.get(name, name): it for name, it in renamed._written.items()}
        if len(variables) < len(self):
            raise RequestRefused("two of the variables would have the same name")
        check_names(variables)
        is_joined = renamed._joined is renamed._written
        renamed._written, renamed._joined = variables, variables if is_joined else None
        return cast("Dataset", renamed)

    def assign(self: Any, variables: Mapping[str, Any] | None = None, **by_name: Any) -> Dataset:
        """The Dataset with more variables: lazy arrays, or anything that xarray takes.

        As in xarray, a function gets the Dataset as it was before the call.
        """
        given = {**(variables or {}), **by_name}
        given = {name: own(self) if callable(own) else own for name, own in given.items()}
        check_names(given)
        self = copy.copy(self)
        for name, value in given.items():
            if name not in self._written and (name in self.dims or name in self.coords):
                self = self.assign_coords({name: value})
                continue
            if not isinstance(value, Shorthands):
                value = self._meeting(value)._with_small(name, value)[name]
            if value._in_xarray is not xr.DataArray:
                raise RequestRefused(f"cannot assign {name}: a variable must be one DataArray")
            added = joins.as_assigned(self, name, type(self)({name: value})[name])
            self._put_together(self._written | {name: added})
            self._unreadable = without([name], self._unreadable)
        return cast("Dataset", self)

    def _with_small(self: Any, name: str, value: Any) -> Any:
        """The Dataset with a `value` that is in memory, which xarray aligns with the labels."""
        spare = self.rename({name: f"former {name}"}) if name in self._written else self
        return spare._as_xarray_does(f"assign {name}", lambda x: x.assign({name: value}))

    def update(self: Any, other: Any) -> None:
        """Adds or replaces variables and coordinates in place."""
        given = dict(other.items())
        updated = self.assign(given)
        if isinstance(other, xr.Dataset):
            lacking = other.coords.keys() - updated.coords.keys()
            updated = updated.assign_coords({name: other[name] for name in lacking})
        self._become(updated)
        for name in self._written:
            self._stop_sharing(name, [VALUES, METADATA, MEMORY] if name in given else [METADATA])
            if isinstance(array := given.get(name), Shorthands):
                array._share_with(self, {name: next(iter(array._written))}, [MEMORY])

    def __setitem__(self: Any, key: Any, value: Any) -> None:
        if isinstance(key, list) and isinstance(value, Updating | xr.Dataset):
            value = [*value.data_vars.values()]
        if isinstance(key, list) and isinstance(value, list) and len(key) == len(value):
            self.update(dict(zip(key, value, strict=True)))
        elif isinstance(key, str) and not callable(value):
            self.update({key: value})
        else:
            views.refuse_change()

    def merge(self: Any, other: Any, **options: Any) -> Dataset:
        """`gridshift.merge` of this Dataset and `other`, which may also be a dict of variables."""
        from gridshift.api.merge import merge

        return merge([self, other], **options)

    def get(self: Any, name: str, default: Any = None) -> Any:
        """The variable or the coordinate `name`, or else the `default`."""
        return default if name not in self else self[name]  # noqa: SIM401

    def values(self: Any) -> ValuesView[Any]:
        """The lazy variables."""
        return dict(self.items()).values()

    @property
    def variables(self: Any) -> Mapping[str, Any]:
        """The variables and the coordinates by name, each as a DataArray."""
        return MappingProxyType({name: self[name] for name in (*self, *self.coords)})

    def map(
        self: Any,
        func: Callable[..., Any],
        keep_attrs: Any = None,
        args: Any = (),
        **kwargs: Any,
    ) -> Dataset:
        """The Dataset of `func(variable, *args, **kwargs)`. It gets each lazy variable here."""
        results = {name: func(array, *args, **kwargs) for name, array in self.items()}
        mapped = type(self)(results, attrs={} if is_false(keep_attrs) else self.attrs)
        return cast("Dataset", mapped._made_of(self) if isinstance(mapped, Updating) else mapped)


def check_names(names: Iterable[Hashable]) -> None:
    for name in names:
        if not isinstance(name, str) or "/" in name:
            raise RequestRefused(
                f"cannot name a variable {name!r}\n  A variable needs a name without a slash."
            )
