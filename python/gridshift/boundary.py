"""What users see of an error: their own frames, and the sentence (journal 4443).

A refusal is an answer and no crash, so the frames of Gridshift and of the libraries below it say
nothing. Every public function leaves them out. Other exceptions keep their whole traceback.
"""

from __future__ import annotations

import functools
import inspect
import sys
import warnings
from collections.abc import Callable, Container, Iterator, Mapping
from types import FrameType, TracebackType
from typing import Any, TypeVar, cast

from gridshift.errors import GridshiftError, RequestRefused, UnsupportedArgument

FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])
ClassT = TypeVar("ClassT", bound=type)

_PACKAGE = __name__.partition(".")[0]
_BELOW = {_PACKAGE, "xarray", "pandas", "numpy", "cftime", "zarr", *sys.stdlib_module_names}
"""The packages whose frames are not the user's."""
_NOT_ENTRIES = {"__getstate__", "__reduce__", "__init_subclass__", "__new__", "__del__", "__hash__"}
_HARMLESS: dict[str, tuple[bool | None, ...]] = {
    **dict.fromkeys(["keep_attrs", "skipna"], (None, True)),
    **dict.fromkeys(["keepdims"], (None, False)),
    **dict.fromkeys(["out", "dtype", "axis"], (None,)),
    "copy": (None, True, False),
}


def warn(message: str) -> None:
    """Warns at the line that has called Gridshift."""
    frame, level = cast(FrameType, inspect.currentframe()), 1
    while frame.f_back and _package_of(frame) in _BELOW:
        frame, level = frame.f_back, level + 1
    warnings.warn(message, stacklevel=level)


def library_callers() -> list[tuple[str, str]]:
    """The package and the name of each function between the caller and the user's code."""
    frame, found = sys._getframe(1).f_back, []
    while frame and _package_of(frame) in _BELOW:
        found.append((_package_of(frame), frame.f_code.co_name))
        frame = frame.f_back
    return found


def entry(function: FunctionT) -> FunctionT:
    """`function`, as users call it. Gridshift's own calls get its exceptions as they are."""

    @functools.wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except (GridshiftError, TypeError) as error:
            caught = cast(TracebackType, error.__traceback__)
            if isinstance(error, GridshiftError):
                if _package_of(caught.tb_frame.f_back) != _PACKAGE:
                    _shorten(error)
                raise
            # If the function has not begun, its arguments are wrong.
            if caught.tb_next or _package_of(caught.tb_frame.f_back) == _PACKAGE:
                raise
        try:
            needed = without_harmless(kwargs, inspect.signature(function).parameters)
            check_arguments(function, *args, **needed)
            return function(*args, **needed)
        except GridshiftError as error:
            _shorten(error)
            raise

    vars(call)["is_entry"] = True
    return cast(FunctionT, call)


def without_harmless(keywords: Mapping[str, Any], taken: Container[str] = ()) -> dict[str, Any]:
    """`keywords` without those of xarray and NumPy that ask for what is done anyway.

    Those that are `taken` stay.
    """
    return {
        name: value
        for name, value in keywords.items()
        if name in taken or not any(value is own for own in _HARMLESS.get(name, ()))
    }


def check_arguments(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> dict[str, Any]:
    """The arguments of a call of `function` by their names. Refuses those that it does not take."""
    try:
        return inspect.signature(function).bind(*args, **kwargs).arguments
    except TypeError as error:
        raise UnsupportedArgument(f"Gridshift's {function.__name__}(): {error}") from None


def mark_entries(namespace: dict[str, Any]) -> None:
    """Makes an `entry` of each function in a module's `__all__`, and of its classes' methods."""
    for name in namespace["__all__"]:
        if inspect.isfunction(public := namespace[name]):
            namespace[name] = entry(public)
        elif inspect.isclass(public) and not issubclass(public, BaseException):
            with_entries(public)
        elif inspect.ismodule(public):
            mark_entries(vars(public))


def with_entries(cls: ClassT) -> ClassT:
    """Makes an `entry` of each public method and property of `cls`, inherited or not."""
    for base in cls.__mro__:
        if base.__module__.partition(".")[0] == _PACKAGE:
            _mark_methods(base)
    return cls


def _mark_methods(cls: type) -> None:
    for name, member in list(vars(cls).items()):
        if name in _NOT_ENTRIES or (name.startswith("_") and not name.endswith("__")):
            continue
        if inspect.isfunction(member) and not hasattr(member, "is_entry"):
            setattr(cls, name, entry(member))
        elif isinstance(member, property) and member.fget and not hasattr(member.fget, "is_entry"):
            setattr(cls, name, member.getter(entry(member.fget)))


def _shorten(error: GridshiftError) -> None:
    error.full_traceback = error.full_traceback or error.__traceback__
    shortened = None
    for own in reversed([*filter(_is_users, _entries(error.__traceback__))]):
        shortened = TracebackType(shortened, own.tb_frame, own.tb_lasti, own.tb_lineno)
    error.__traceback__ = shortened
    cause = error.__cause__ or error.__context__
    is_of_user = cause is not None and any(map(_is_users, _entries(cause.__traceback__)))
    if isinstance(error, RequestRefused) and not is_of_user:  # The refusal quotes its cause.
        error.__cause__ = None


def _entries(traceback: TracebackType | None) -> Iterator[TracebackType]:
    while traceback:
        yield traceback
        traceback = traceback.tb_next


def _is_users(traceback: TracebackType) -> bool:
    return _package_of(traceback.tb_frame) not in _BELOW


def _package_of(frame: FrameType | None) -> str:
    return str(frame.f_globals.get("__name__", "")).partition(".")[0] if frame else ""
