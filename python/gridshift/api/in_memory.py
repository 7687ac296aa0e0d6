"""Gridshift's functions of xarray's names, when none of their arguments is lazy (journal 4600).

A study goes on in xarray after `compute`, and builds its masks there, with the same calls.
"""

from __future__ import annotations

import functools
import inspect
from abc import ABCMeta
from collections.abc import Callable, Iterator, Mapping, ValuesView
from typing import Any, TypeVar, cast

import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.elementwise import Elementwise
from gridshift.boundary import check_arguments, without_harmless

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])


def has_lazy(given: Any) -> bool:
    """Whether `given` is an object of Gridshift's, or a list or a dict with one."""
    if isinstance(given, Computation | Elementwise):
        return True
    if isinstance(given, xr.Dataset | xr.Coordinates):
        return False
    if isinstance(given, Mapping):
        given = [*given.values()]
    return isinstance(given, list | tuple) and any(map(has_lazy, given))


def or_xarrays(function: FunctionT) -> FunctionT:
    """`function`, or xarray's of its name if no argument is lazy."""
    taken = inspect.signature(function).parameters

    @functools.wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        args = tuple([*own] if isinstance(own, Iterator | ValuesView) else own for own in args)
        if not has_lazy([args, kwargs]):
            return getattr(xr, function.__name__)(*args, **kwargs)
        kwargs = without_harmless(kwargs, taken)
        check_arguments(function, *args, **kwargs)
        return function(*args, **kwargs)

    return cast(FunctionT, call)


class OrXarrays(ABCMeta):
    """The type of a lazy class that makes xarray's object of values in memory."""

    def __call__(cls: Any, *args: Any, **kwargs: Any) -> Any:
        make = super().__call__ if has_lazy([args, kwargs]) else cls._in_xarray
        return make(*args, **kwargs)
