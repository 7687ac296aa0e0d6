"""A Dataset as a dict of variables, which can be added, replaced and mapped."""

from __future__ import annotations

import copy
from collections.abc import Callable, Hashable, Iterable, Mapping, ValuesView
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, cast

import xarray as xr

from gridshift.api import joins, views
from gridshift.api.in_place import METADATA, VALUES
from gridshift.api.reductions import is_false
from gridshift.api.shorthands import DatasetShorthands, Shorthands
from gridshift.api.units import without
from gridshift.errors import RequestRefused

if TYPE_CHECKING:
    from gridshift.api.dataset import Dataset


class Updating(DatasetShorthands):
    """The methods of `Dataset`, its only subclass, that rest on its variables by name."""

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
            self._stop_sharing(name, [VALUES, METADATA] if name in given else [METADATA])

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
        return cast("Dataset", mapped._made_of(self))


def check_names(names: Iterable[Hashable]) -> None:
    for name in names:
        if not isinstance(name, str) or "/" in name:
            raise RequestRefused(
                f"cannot name a variable {name!r}\n  A variable needs a name without a slash."
            )
