"""An xarray object that stands for a lazy one, and shows what a call of xarray does to it.

Its variables have no values, and know where they come from. So do its coordinates and dimensions,
which makes it possible to tell a renaming from a new coordinate or a transposition (journal 4440).
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NoReturn

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused

_FORMER_NAME = "former name"
"""A key of a coordinate's encoding, which xarray keeps for as long as it keeps the values."""
_MARKER = "marker of "
"""With a dimension's name after it, a coordinate that shows what becomes of the dimension."""
_MAKE_VIEWS = (np.transpose, np.reshape, np.broadcast_to, np.expand_dims, np.moveaxis)


class _Unread:
    """A duck array for the values of a lazy variable. It can be reshaped, and not read."""

    def __init__(self, name: str, zeros: np.ndarray) -> None:
        self.name, self._zeros = name, zeros
        self.shape, self.dtype, self.ndim = zeros.shape, zeros.dtype, zeros.ndim

    def __array_function__(self, function: Any, _: Any, args: Any, kwargs: Any) -> _Unread:
        if function not in _MAKE_VIEWS:
            self.__array__()
        return _Unread(self.name, function(self._zeros, *args[1:], **kwargs))

    def __getitem__(self, key: Any) -> _Unread:
        for at in key if isinstance(key, tuple) else [key]:
            if not isinstance(at, int | slice | type(None) | type(...)):
                self.__array__()
        if (zeros := self._zeros[key]).size != self._zeros.size:
            self.__array__()
        return _Unread(self.name, np.asarray(zeros))

    def transpose(self, order: Any) -> _Unread:
        return _Unread(self.name, self._zeros.transpose(order))

    def __deepcopy__(self, _: Any) -> _Unread:
        return self

    def __array__(self, *_: Any, **__: Any) -> NoReturn:
        raise RequestRefused(
            f"this needs the values of {self.name}, which is no coordinate\n"
            "  Make it one with set_coords first."
        )

    __array_ufunc__ = __array__


@dataclass(frozen=True)
class Difference:
    """What a call has done to a template."""

    before: Any
    after: Any
    dims: dict[str, tuple[str, ...]]
    """What has become of each dimension: none if it was squeezed, and several if it was split."""
    coordinates: dict[str, str]
    """The former name of each coordinate that has kept its values."""
    variables: dict[str, str]
    """The former name of each lazy variable, which may be a coordinate now."""


def difference(template: Any, array_name: str, call: Callable[[Any], Any]) -> Difference:
    """What `call` does to `template`. If that is a DataArray, its variable has the `array_name`."""
    stand_in = template.copy(deep=False)
    for name, labels in stand_in.coords.variables.items():
        labels.encoding = {**labels.encoding, _FORMER_NAME: name}
    for name, variable in data_variables(stand_in, array_name).items():
        variable.data = _Unread(name, variable.data)
    for dim, size in template.sizes.items():
        stand_in.coords[_MARKER + dim] = xr.Variable(dim, np.broadcast_to(False, size))

    after = call(stand_in)
    every = after.variables if isinstance(after, xr.Dataset) else after.coords.variables
    dims: dict[str, tuple[Any, ...]] = {
        dim: (dim,) if dim in after.dims else () for dim in template.dims
    }
    dims |= {dim: every[_MARKER + dim].dims for dim in dims if _MARKER + dim in every}
    after = after.drop_vars([_MARKER + dim for dim in dims], errors="ignore")
    variables = {
        str(name): variable._data.name
        for name, variable in (dict(every) | data_variables(after, array_name)).items()
        if isinstance(variable._data, _Unread)
    }
    coordinates = {
        str(name): labels.encoding[_FORMER_NAME]
        for name, labels in after.coords.variables.items()
        if _FORMER_NAME in labels.encoding
    }
    return Difference(template, after, dims, coordinates, variables)


def data_variables(like: Any, array_name: str) -> dict[str, xr.Variable]:
    """The variables of the xarray object `like` that are no coordinates."""
    if isinstance(like, xr.Dataset):
        return {str(name): like.variables[name] for name in like.data_vars}
    return {array_name: like.variable}
