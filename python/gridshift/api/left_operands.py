"""An xarray object on the left of an operator, as in `weights * lazy` (journal 1521).

xarray has no way to leave an operator to a foreign operand: it would pass on a bare NumPy array,
without its labels. So its operators are wrapped, and change only if the other operand is lazy.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.dot import dot
from gridshift.api.elementwise import OPERATORS, Elementwise
from gridshift.api.rolling import Constructed
from gridshift.api.values import MAX_CONVERTED_BYTES
from gridshift.errors import RequestRefused


def _wrap(xarray_class: type, name: str, function: str) -> None:
    original = getattr(xarray_class, name)

    @functools.wraps(original)
    def operator(self: Any, other: Any) -> Any:
        if isinstance(other, Elementwise):
            return other._apply(function, [self, other], named="common")
        return original(self, other)

    setattr(xarray_class, name, operator)


def _wrap_where(xarray_class: Any) -> None:
    original = xarray_class.where

    @functools.wraps(original)
    def where(self: Any, cond: Any, other: Any = xr.core.dtypes.NA, drop: bool = False) -> Any:
        lazy = [own for own in (cond, other) if isinstance(own, Elementwise)]
        if not lazy:
            return original(self, cond, other, drop)
        if drop or (isinstance(self, xr.DataArray) and self.dtype.kind not in "biuf"):
            return original(self, _computed(cond), _computed(other), drop)
        if other is xr.core.dtypes.NA:
            return lazy[0]._apply("mask", [self, cond])
        cond, other = (given(self) if callable(given) else given for given in (cond, other))
        return lazy[0]._apply("where", [cond, self, other], order=[1, 0, 2])

    xarray_class.where = where


def _computed(given: Any) -> Any:
    """`given` with xarray's objects in place of lazy ones, also in a dict or a list."""
    if isinstance(given, Computation):
        if given._template().nbytes > MAX_CONVERTED_BYTES:
            raise RequestRefused(
                "this lazy array is too large for an xarray object to compute it unasked\n"
                "  Call the method on a lazy object, or pass the array's compute()."
            )
        return given.compute()
    if type(given) is dict:
        return {key: _computed(own) for key, own in given.items()}
    if type(given) is list and given and isinstance(given[0], Computation):
        return [*map(_computed, given)]
    return given


def _template(given: Any) -> Any:
    return given._template() if isinstance(given, Computation) else given


def _wrap_arguments(xarray_class: type, name: str, convert: Callable[[Any], Any]) -> None:
    original = getattr(xarray_class, name)

    @functools.wraps(original)
    def method(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        converted = {key: convert(own) for key, own in kwargs.items()}
        return original(self, *map(convert, args), **converted)

    setattr(xarray_class, name, method)


def _wrap_dot() -> None:
    original = xr.DataArray.dot

    @functools.wraps(original)
    def method(self: Any, other: Any, dim: Any = None) -> Any:
        if isinstance(other, Elementwise | Constructed):
            return dot(self, other, dim=dim)
        return original(self, other, dim)

    xr.DataArray.dot = method  # type: ignore[method-assign]


def accept_lazy_operands() -> None:
    """Makes xarray's operators, `where` and `dot` give a lazy result of a lazy operand.

    Its selections and assignments compute a lazy argument. `broadcast_like` takes its labels.
    """
    for xarray_class in (xr.DataArray, xr.Dataset):
        _wrap_where(xarray_class)
        for name in ("broadcast_like", "reindex_like", "interp_like"):
            _wrap_arguments(xarray_class, name, _template)
        for name in ("isel", "sel", "sortby", "__setitem__", "fillna"):
            _wrap_arguments(xarray_class, name, _computed)
        for name, function in OPERATORS.items():
            _wrap(xarray_class, f"__{name}__", function)
    _wrap_arguments(xr.Dataset, "assign", _computed)
    _wrap_dot()  # `@` calls it.
