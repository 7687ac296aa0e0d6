"""An xarray object on the left of an operator, as in `weights * lazy` (journal 1521).

xarray has no way to leave an operator to a foreign operand: it would pass on a bare NumPy array,
without its labels. So its operators are wrapped, and change only if the other operand is lazy.
"""

from __future__ import annotations

import functools
from typing import Any

import xarray as xr

from gridshift.api.dot import dot
from gridshift.api.elementwise import OPERATORS, Elementwise
from gridshift.api.rolling import Constructed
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
        if drop:
            raise RequestRefused("an xarray object drops no labels by a lazy one\n  Compute that.")
        if other is xr.core.dtypes.NA:
            return lazy[0]._apply("mask", [self, cond])
        cond, other = (given(self) if callable(given) else given for given in (cond, other))
        return lazy[0]._apply("where", [cond, self, other], order=[1, 0, 2])

    xarray_class.where = where


def _wrap_dot() -> None:
    original = xr.DataArray.dot

    @functools.wraps(original)
    def method(self: Any, other: Any, dim: Any = None) -> Any:
        if isinstance(other, Elementwise | Constructed):
            return dot(self, other, dim=dim)
        return original(self, other, dim)

    xr.DataArray.dot = method  # type: ignore[method-assign]


def accept_lazy_operands() -> None:
    """Makes xarray's operators and its method `where` give a lazy result of a lazy operand."""
    for xarray_class in (xr.DataArray, xr.Dataset):
        _wrap_where(xarray_class)
        for name, function in OPERATORS.items():
            _wrap(xarray_class, f"__{name}__", function)
    _wrap_dot()  # `@` calls it.
