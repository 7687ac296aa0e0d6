"""Prepares a fresh process for a function: its environment, its options and its `setup`.

It is pickled by value, so it must import nothing of Gridshift. Journal 1101 has the reasons.
"""

from __future__ import annotations

import calendar
import contextlib
import decimal
import functools
import importlib
import itertools
import locale
import os
import sys
import time
import traceback
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextvars import ContextVar
from typing import Any

INHERITED_VARIABLES = "HOME LANG LC_ALL LD_LIBRARY_PATH PATH PYTHONHOME PYTHONPATH TMPDIR TZ"
"""What a child has of its node's environment, as in `crates/runtime/src/python/interpreter.rs`."""
EVERY_VARIABLE = "*"
"""Stands for a function that lists or copies the whole environment."""
_OPTIONS = {
    "numpy": ("geterr", "seterr"),
    "scipy.special": ("geterr", "seterr"),
    "sklearn": ("get_config", "set_config"),
    "pandas._config.config": ("_global_config", None),
    "xarray.core.options": ("OPTIONS", None),
    "xclim.core.options": ("OPTIONS", None),
    "xsdba.options": ("OPTIONS", None),
    "cf_xarray.options": ("OPTIONS", None),
    "flox.options": ("OPTIONS", None),
}
"""By module, the function that returns its options and the one that sets them, or their dict."""
_OF_CONNECTIONS = ("_CA_BUNDLE", "_CERT_DIR", "_CERT_FILE", "_PROXY")
"""The endings of variables that say only how to connect."""
_DISPLAY_OPTIONS = ("cmap", "display", "plotting", "styler")


class UnsentVariableError(Exception):
    """The function has looked for an environment variable that only the user's process has."""


def options_of(packages: Collection[str]) -> dict[str, dict[str, Any]]:
    """The options that this process has for those of these `packages` that are known."""
    options = {}
    for module, (getter, setter) in _OPTIONS.items():
        if module.partition(".")[0] in packages and hasattr(sys.modules.get(module), getter):
            found = getattr(sys.modules[module], getter)
            items = (found() if setter else found).items()
            options[module] = {
                key: value.get() if isinstance(value, ContextVar) else value
                for key, value in items
                if not key.startswith(_DISPLAY_OPTIONS)
            }
    return options


def filters_of(packages: Collection[str]) -> list[Any]:
    """The filters for Python's warnings and those of `packages`, if any filter raises."""
    modules = {"builtins", "__main__", *packages}
    filters = [rule for rule in warnings.filters if rule[2].__module__.split(".")[0] in modules]
    return filters if any(action == "error" for action, *_ in filters) else []


def standard_settings() -> list[tuple[Any, ...]]:
    """The calls that make this thread's settings of the standard library, with arguments."""
    context = decimal.getcontext().copy()
    context.clear_flags()
    categories = locale.LC_COLLATE, locale.LC_MONETARY, locale.LC_NUMERIC, locale.LC_TIME
    names = {category: locale.setlocale(category) for category in categories}
    return [
        (decimal.setcontext, context),
        (_set_first_weekday, calendar.firstweekday()),
        *((locale.setlocale, category, name) for category, name in names.items() if name != "C"),
        (set_environment, {"TZ": os.environ["TZ"]} if "TZ" in os.environ else {}),
    ]


def _set_first_weekday(day: int) -> None:
    calendar.setfirstweekday(day)


def _set_options(module: str, values: Mapping[str, Any]) -> None:
    found, (holder, setter) = importlib.import_module(module), _OPTIONS[module]
    if setter:
        getattr(found, setter)(**values)
        return
    options = getattr(found, holder)
    for key, value in values.items():
        held = options.get(key)
        current = held.get() if isinstance(held, ContextVar) else held
        if isinstance(current, dict) and isinstance(value, dict):  # Another global may be the same.
            current.update(value)
        elif isinstance(held, ContextVar):
            held.set(value)
        else:
            options[key] = value


def set_environment(variables: Mapping[str, str | None]) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    time.tzset()


def add_accessors(accessors: Sequence[tuple[type, str, Any]]) -> None:
    """Gives xarray's classes those accessors that importing their packages has not."""
    for holder, name, accessor in accessors:
        if name not in vars(holder):
            setattr(holder, name, accessor)


def prepared(
    adapter: Callable[..., Any],
    options: Mapping[str, Mapping[str, Any]],
    filters: Sequence[Any],
    setup: Callable[[], object] | None,
    watch: Watch,
) -> Callable[..., Any]:
    """Makes the settings, and returns `adapter`, which fails if the `watch` notes a variable."""
    for module, values in options.items():
        with contextlib.suppress(ModuleNotFoundError):  # The function cannot use it then.
            _set_options(module, values)
    if filters:
        warnings.resetwarnings()
        warnings.filters.extend(filters)  # type: ignore[attr-defined]
    watched = functools.partial(_watched, watch)
    if setup:
        watched(setup)
    return functools.partial(watched, adapter)


class Watch:
    """Notes which `unsent` variables the user's own code, or one of `packages`, looks for.

    While modules are imported, only the packages `at_import` count.
    """

    def __init__(
        self, unsent: Collection[str], packages: Collection[str], at_import: Collection[str]
    ) -> None:
        self.missed: set[str] = set()
        self._unsent, self._packages, self._at_import = unsent, packages, at_import
        note = self._note

        class WatchedEnviron(os._Environ):  # type: ignore[type-arg]
            def __getitem__(self, name: str) -> Any:
                try:
                    return super().__getitem__(name)
                except KeyError:
                    note(name)
                    raise

            def __iter__(self) -> Iterator[str]:
                note(EVERY_VARIABLE)
                return super().__iter__()

        os.environ.__class__ = WatchedEnviron

    def _note(self, name: str) -> None:
        if name not in self._unsent:
            return
        callers = [str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(None)]
        own = [*itertools.takewhile(lambda caller: "importlib._bootstrap" not in caller, callers)]
        passed_over = {*sys.stdlib_module_names, __name__.partition(".")[0]}
        tops = (caller.partition(".")[0] for caller in own)
        reader = next((top for top in tops if top not in passed_over), "__main__")
        if own != callers:  # Imports of the common packages read many that change no number.
            is_missed = reader in self._at_import and name != EVERY_VARIABLE
            is_missed &= not name.upper().endswith(_OF_CONNECTIONS)
        else:  # A module that was pickled by value is not in `sys.modules`.
            is_missed = reader in ("__main__", *self._packages) or reader not in sys.modules
        if is_missed:
            self.missed.add(name)


def _watched(watch: Watch, func: Callable[..., Any], *arguments: Any) -> Any:
    """Calls `func`. Whatever that returns or raises, it fails if `func` has missed a variable."""
    try:
        return func(*arguments)
    finally:
        if watch.missed:
            names = sorted(watch.missed - {EVERY_VARIABLE})
            raise UnsentVariableError(
                f"it reads {', '.join(names) or 'all'} of your environment, which is not sent "
                "unasked, since it may hold secrets. Name what it needs in "
                f"gridshift.function(func, environment={names or '[NAME, ...]'})."
            )
