"""Turns a function into the text that a plan holds."""

from __future__ import annotations

import base64
import contextlib
import functools
import importlib
import io
import marshal
import operator
import pickle
import subprocess
import sys
import zlib
from collections.abc import Iterator, Mapping
from types import CodeType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

from gridshift.errors import RequestRefused
from gridshift.udf import adapters, packages, settings
from gridshift.udf.fingerprint import CACHED_FUNCTION, Fingerprint, shared_generator

_MAX_PICKLE_CHARS = 900_000
"""The engine reads plans of up to 1 MiB."""
_MIN_DELTA_ENCODED_DATES = 1000
_MODULE_NAMES = ("__package__", "__file__")
"""What a function needs of its module, even if the module itself is not sent."""
_IMPORT_STATE = ("__builtins__", "__loader__", "__spec__")


class Pickled(NamedTuple):
    fingerprint: str
    text: str
    packages: set[str]
    """Those that the nodes import by name."""
    settings: settings.Settings
    texts: set[str]
    """Those that may name a file which the function reads."""


def dumps(adapter: Any, name: str, sends_all_state: bool = False) -> Pickled:
    """The pickle of `adapter`, which holds the function `name`, with all that is not installed."""
    try:
        fingerprint = Fingerprint(adapter)
        made = settings.changed(packages.with_required(fingerprint.imported), sends_all_state)
        if any(made):
            adapter = functools.partial(adapters.with_settings, adapter=adapter, **made._asdict())
            fingerprint = Fingerprint(adapter)
        # A lazily opened array goes with the values that were hashed, if there is room for them.
        text = _text(adapter, fingerprint, {id(lazy): own for lazy, own in fingerprint.loaded})
        if fingerprint.loaded and len(text) > _MAX_PICKLE_CHARS:
            text = _text(adapter, fingerprint, {})
    except (TypeError, pickle.PicklingError, RecursionError) as error:
        raise RequestRefused(
            f"the function {name} cannot be sent to the nodes: {error}\n"
            "  Create such objects inside the function."
        ) from error
    except subprocess.SubprocessError as error:
        raise RequestRefused(
            f"the packages of the function {name} cannot be imported in a new process: {error}"
        ) from error
    if len(text) > _MAX_PICKLE_CHARS:
        raise RequestRefused(
            f"the function {name}, with its arguments and coordinates, takes {len(text):,} bytes, "
            f"and may take {_MAX_PICKLE_CHARS:,}\n"
            "  Pass large arrays as lazy arguments, or read them inside the function."
        )
    return Pickled(fingerprint.hex, text, fingerprint.imported, made, fingerprint.texts)


def _text(adapter: Any, fingerprint: Fingerprint, replaced: Mapping[int, Any]) -> str:
    versions = {name: packages.version(name) for name in sorted(fingerprint.imported)}
    check = _Call(packages.check, {name: own for name, own in versions.items() if own})
    modules = fingerprint.own_modules | {packages}
    with _pickled_by_value(modules):
        pickler = _Pickler(inner := io.BytesIO(), modules, replaced)
        pickler.dump(_Call(operator.getitem, (check, adapter), 1))
    outer = pickle.dumps((sys.version_info[:2], fingerprint.source_lines, inner.getvalue()))
    return base64.b64encode(zlib.compress(outer)).decode()


@contextlib.contextmanager
def _pickled_by_value(modules: set[ModuleType]) -> Iterator[None]:
    """Has cloudpickle send the functions and classes of `modules`, and not their names."""
    registered = cloudpickle.list_registry_pickle_by_value()
    # A folder without __init__.py defines nothing, and may have installed packages under it.
    new = [own for own in modules if own.__name__ not in registered and vars(own).get("__file__")]
    try:
        for module in new:
            cloudpickle.register_pickle_by_value(module)
        yield
    finally:
        for module in new:
            cloudpickle.unregister_pickle_by_value(module)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: Any, modules: set[ModuleType], replaced: Mapping[int, Any]) -> None:
        """Sends `modules` by value, and for the object with each id in `replaced` another."""
        super().__init__(file)
        self._replaced = replaced
        self._empty_modules = {module: _Call(ModuleType, module.__name__) for module in modules}
        # A module's functions get its own dict as their globals, so that both see what either sets.
        for module, empty in self._empty_modules.items():
            names = {name: vars(module)[name] for name in _MODULE_NAMES if name in vars(module)}
            self.globals_ref[id(vars(module))] = _Call(operator.ior, _Call(vars, empty), names)

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._replaced:
            return operator.getitem, ((self._replaced[id(value)],), 0)
        if isinstance(value, ModuleType) and value in self._empty_modules:
            members = {name: it for name, it in vars(value).items() if name not in _IMPORT_STATE}
            members |= {"__path__": list(members["__path__"])} if "__path__" in members else {}
            return operator.getitem, ((self._empty_modules[value],), 0), members
        if place := shared_generator(value):
            return getattr, (_Call(importlib.import_module, place[0]), place[1])
        if type(value) is CACHED_FUNCTION and self._is_sent(value.__module__):
            parameters = value.cache_parameters()
            cache = _Call(functools.lru_cache, parameters["maxsize"], parameters["typed"])
            return operator.call, (cache, value.__wrapped__)
        if isinstance(value, CodeType):  # cloudpickle would drop the file's name from tracebacks.
            return marshal.loads, (marshal.dumps(value),)
        # Dates are written as differences, so that 45 years of hours compress to a few kilobytes.
        is_dates = type(value) is np.ndarray and value.dtype.kind == "M" and value.ndim == 1
        if not is_dates or value.size < _MIN_DELTA_ENCODED_DATES:
            return super().reducer_override(value)
        steps = np.diff(value.astype("i8"), prepend=0)
        return np.ndarray.astype, (_Call(np.cumsum, steps), value.dtype)

    def _is_sent(self, name: str) -> bool:
        module = sys.modules.get(name)
        return module is None or name == "__main__" or module in self._empty_modules


class _Call:
    """Unpickles as what `function` returns for `arguments`."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced
