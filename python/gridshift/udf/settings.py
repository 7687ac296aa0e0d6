"""Finds the settings that this Python has made in packages which the nodes import afresh.

A setting is a value in a loaded module that differs from what a fresh process finds there after the
same imports. That process runs this file, so it must import nothing of Gridshift (journal 721).

A value is named by its path: the module, and then each step from there. A step is the name of an
attribute, a key in a tuple of one, the number of a closure's cell, or None for the value of a
`ContextVar`.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import importlib
import itertools
import os
import pickle
import re
import subprocess
import sys
import time
import zlib
from collections.abc import Collection, Iterator
from contextvars import ContextVar
from enum import Enum
from tempfile import TemporaryFile
from types import BuiltinFunctionType, CodeType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

Path = tuple[Any, ...]

_CONTEXTS = {
    "numpy": ("geterr", "errstate"),
    "scipy.special": ("geterr", "errstate"),
    "sklearn": ("get_config", "config_context"),
}
"""For settings that no global holds: what returns them, and the context manager that makes them."""
LEFT_OUT_PACKAGES = "IPython _pytest dask distributed fsspec llvmlite matplotlib numba pytest"
"""Their settings say where and how this process runs, and may hold credentials."""
_LEFT_OUT_NAME = re.compile(
    r"(?i)^__|^display|^format_options$|cache|memo(?!ry)|registry|_lock$|mutex|_pid$"
)
_SETTER_NAME = re.compile(r"_?(set(?!up)|use|enable|disable|config)")
_READY_NAME = re.compile(r"(?i)(^|_)(inited|initiali[sz]ed|loaded|ready)$")
_SCALARS = (type(None), bool, int, float, complex, str, bytes)
_CODE = (type, FunctionType, BuiltinFunctionType)
_MODULES_OF_VALUES = ("datetime", "decimal", "fractions", "numpy.dtypes", "pathlib")
"""The objects of their classes are shown whole by their `repr`."""
_REMOVERS = ("clear", "pop", "popitem")
_TABLES = ("DataFrame", "Series")
_LITERAL = re.compile(r"BUILD_(LIST|TUPLE|.*MAP)|LIST_EXTEND|LOAD_CONST")
_MAX_DEPTH = 6
_MAX_ITEMS = 1000
_MAX_ARRAY_BYTES = 1 << 19
_TIMEOUT_S = 600


class Settings(NamedTuple):
    values: list[tuple[Path, Any]]
    contexts: list[tuple[str, str, dict[str, Any]]]
    """Each context manager by its module and its name, with its keywords."""
    removed: list[Path]
    """The items that were taken out of dicts."""


class _Found(NamedTuple):
    holder: Any
    value: Any
    text: str
    """Equal in two processes for equal data. For other objects it is their kind, after a `<`."""


def changed(packages: Collection[str], takes_all: bool = False) -> Settings:
    """The settings of these `packages`. Raises `SubprocessError` if the defaults cannot be had.

    With `takes_all` any changed data counts, even in closures and private attributes. That may be a
    package's own half-done work, so the caller must try the function with it (journal 932).
    """
    wanted = set(packages).difference(LEFT_OUT_PACKAGES.split())
    # A module that defines a value comes before those that import it.
    names = [name for name in list(sys.modules) if name.partition(".")[0] in wanted]
    names = [name for name in names if not name.startswith("numpy.f2py")]  # It notes the time.
    if not names:
        return Settings([], [], [])
    found, fresh = _state(names, takes_all), (tuple(sorted(names)), tuple(sys.path), takes_all)
    defaults = _defaults(*fresh)
    counts = _is_changed if takes_all else _is_setting
    paths = [path for path in found if counts(path, found[path], defaults)]
    removed = [path for path in defaults if _was_removed(path, found)]
    removed = [path for path in removed if takes_all or not _may_be_worked_off(*path[:2])]
    # What two fresh processes disagree about, such as the time of the import, is no setting.
    again = _defaults(*fresh, delay_s=1) if paths or removed else {}
    paths = [path for path in paths if again.get(path) == defaults.get(path)]
    removed = sorted((path for path in removed if path in again), key=ascii)
    # Alone, such a flag would say that work is done which the nodes have yet to do.
    modules = {path[0] for path in paths if not _is_ready_flag(path, found[path].value)}
    values: dict[tuple[int, Any], tuple[Path, Any]] = {}
    keywords: dict[str, dict[str, Any]] = {}
    for path in (path for path in paths if path[0] in modules):
        if path[1] == "()":
            keywords.setdefault(path[0], {})[path[2]] = found[path].value
        else:
            values.setdefault((id(found[path].holder), path[-1]), (path, found[path].value))
    contexts = [(name, _CONTEXTS[name][1], own) for name, own in sorted(keywords.items())]
    return Settings(sorted(values.values(), key=lambda own: ascii(own[0])), contexts, removed)


def _was_removed(path: Path, found: dict[Path, _Found]) -> bool:
    """Whether `path` names an item that a dict no longer has."""
    if not isinstance(path[-1], tuple) or path[:-1] not in found:
        return False
    holder = found[path[:-1]].value
    return issubclass(type(holder), dict) and not dict.__contains__(holder, path[-1][0])


def _may_be_worked_off(module: str, name: str) -> bool:
    """Whether the global is private, or a function that is no setter names it and removes any item.

    A package may empty such a dict as it starts up, which the nodes have yet to do.
    """
    return name.startswith("_") or any(
        name in code.co_names
        and not _SETTER_NAME.match(code.co_name)
        and any(kind == "DELETE_SUBSCR" or own in _REMOVERS for kind, own in _steps(code))
        for code in _code_of(module)[1:]
    )


def _is_ready_flag(path: Path, value: Any) -> bool:
    is_named_so = value is True and len(path) == 2 and _READY_NAME.search(path[1])
    return bool(is_named_so) and any(_assigning(path[0], path[1]))


def _is_changed(path: Path, found: _Found, defaults: dict[Path, str]) -> bool:
    """Whether the value is a setting, or any data that a fresh process has otherwise."""
    is_other_data = not found.text.startswith("<") and found.text != defaults.get(path)
    has_a_place = path in defaults or defaults.get(path[:-1]) == "<dict"
    return (is_other_data and has_a_place and path[1] != "()") or _is_setting(path, found, defaults)


def _is_setting(path: Path, found: _Found, defaults: dict[Path, str]) -> bool:
    """Whether a user has changed the value, and not the package, for a cache or as it starts up."""
    if found.text == defaults.get(path):
        return False
    if path[1] == "()":
        return path in defaults and found.value not in ("ignore", "warn", "print")
    is_data, is_public = not found.text.startswith("<"), not path[1].startswith("_")
    is_users_code = found.text.startswith("<__main__ ")
    if path not in defaults:
        default = getattr(type(found.holder), str(path[-1]), None)
        overrides = default is not None and _plain_text(default) not in ("", found.text)
        is_held = overrides or defaults.get(path[:-1]) in ("<dict", "<ContextVar")
        is_new_item = is_public and is_held and path[:-1] in defaults
        return is_new_item and (is_data or is_users_code or found.text == "<dict")
    # What is made from a set has another order in each process, and so a loop has another end.
    items = [sorted(re.split(r"[\s,|'()]", own)) for own in (found.text, defaults[path])]
    is_reordered = "'" in found.text and items[0] == items[1]
    origin = _origin(path[0], path[1])
    if origin == "loop" or (is_reordered and origin != "literal"):
        return False
    if is_users_code or (is_data and (is_public or len(path) > 2)):
        return True
    is_value = is_data or issubclass(type(found.value), _CODE) or bool(_checksum(found.value))
    if len(path) > 2:
        return is_public and is_value
    if not is_value and _holds_a_resource(found.value):
        return False
    assigning = list(_assigning(path[0], path[1]))
    return not assigning or any(
        _is_setter(code, path[1]) or (is_value and _only_writes(code, path[1]))
        for code in assigning
    )


def _holds_a_resource(value: Any) -> bool:
    """Whether `value` is a list or a set of what only this process can have, such as a thread."""
    import cloudpickle  # The fresh process has no use for it.

    try:
        cloudpickle.dumps(value if type(value) in (list, set) else None)
    except (TypeError, pickle.PicklingError):
        return True
    return False


def _code_of(module: str) -> list[CodeType]:
    """The code that the import of `module` runs, if it is Python's, and then its functions."""
    codes: list[CodeType] = []
    with contextlib.suppress(
        AttributeError, ImportError, KeyError, OSError, SyntaxError, TypeError
    ):
        codes += filter(None, [vars(sys.modules[module])["__loader__"].get_code(module)])
    for code in codes:
        codes += [own for own in code.co_consts if isinstance(own, CodeType)]
    return codes


def _origin(module: str, name: str) -> str:
    """Whether the import of `module` last assigns `name` in a "loop", a "literal", or otherwise."""
    origin, loop_end, before = "", 0, ""
    for step in (step for code in _code_of(module)[:1] for step in dis.get_instructions(code)):
        if step.opname == "FOR_ITER":
            loop_end = max(loop_end, step.argval)
        elif (step.opname, step.argval) == ("STORE_NAME", name):
            is_literal = bool(_LITERAL.match(before))
            origin = "loop" if step.offset < loop_end else "literal" * is_literal
        before = step.opname if step.opname != "EXTENDED_ARG" else before
    return origin


def _assigning(module: str, name: str) -> Iterator[CodeType]:
    """The functions of `module` that assign its global `name`."""
    for code in (code for code in _code_of(module)[1:] if name in code.co_names):
        if ("STORE_GLOBAL", name) in _steps(code):
            yield code


def _is_setter(code: CodeType, name: str) -> bool:
    """Whether the function is named as a setter, or stores a parameter in the global `name`."""
    return bool(_SETTER_NAME.match(code.co_name)) or any(
        kind.startswith("LOAD_FAST") and loaded in _parameters(code)
        for (kind, loaded), after in itertools.pairwise(_steps(code))
        if after == ("STORE_GLOBAL", name)
    )


def _only_writes(code: CodeType, name: str) -> bool:
    """Whether the function is public, has parameters, and never reads the global `name`."""
    is_for_users = code.co_name[0] != "_" and bool(_parameters(code) - {"self", "cls"})
    return is_for_users and ("LOAD_GLOBAL", name) not in _steps(code)


def _parameters(code: CodeType) -> set[str]:
    return set(code.co_varnames[: code.co_argcount + code.co_kwonlyargcount])


def _steps(code: CodeType) -> list[tuple[str, Any]]:
    return [(step.opname, step.argval) for step in dis.get_instructions(code)]


def _state(names: Collection[str], takes_all: bool) -> dict[Path, _Found]:
    """All that could be a setting in the modules with these `names`."""
    found: dict[Path, _Found] = {}

    def visit(path: Path, holder: Any, value: Any) -> None:
        text, kind = _plain_text(value), type(value).__name__
        if issubclass(type(value), _CODE):
            kind = f"{getattr(value, '__module__', '')} {getattr(value, '__qualname__', '')}"
        found[path] = _Found(holder, value, text or f"<{kind}{_checksum(value)}")
        if not text and len(path) <= _MAX_DEPTH:
            for step, inner in _parts(path, value, takes_all):
                visit((*path, step), value, inner)

    for name in names:
        if isinstance(module := sys.modules.get(name), ModuleType):
            for key, value in list(vars(module).items()):
                if not _LEFT_OUT_NAME.search(key):
                    visit((name, key), module, value)
            if name in _CONTEXTS:
                for key, value in getattr(module, _CONTEXTS[name][0])().items():
                    found[name, "()", key] = _Found(module, value, ascii(value))
    return found


def _parts(path: Path, value: Any, takes_all: bool) -> Iterator[tuple[Any, Any]]:
    """Each step from `value` that may lead to a setting, with what it leads to."""
    kind = type(value)
    if kind is ContextVar:
        with contextlib.suppress(LookupError):
            yield None, value.get()
    elif issubclass(kind, dict):
        for key, item in list(dict.items(value)) if dict.__len__(value) <= _MAX_ITEMS else ():
            if type(key) in _SCALARS and not _LEFT_OUT_NAME.search(str(key)):
                yield (key,), item
    elif kind is FunctionType and takes_all:
        for number, cell in enumerate(value.__closure__ or ()):
            with contextlib.suppress(ValueError):  # The variable has no value yet.
                yield number, cell.cell_contents
    elif _is_at_home(path, value):
        for key, item in _attributes(value).items():
            if (takes_all or not str(key).startswith("_")) and not _LEFT_OUT_NAME.search(str(key)):
                yield key, item


def _attributes(value: Any) -> dict[Any, Any]:
    """What `value` holds in its `__dict__` and in its `__slots__`."""
    attributes: dict[Any, Any] = {}
    with contextlib.suppress(AttributeError, TypeError):
        attributes |= vars(value)
    for base in (base for base in type(value).__mro__ if "__slots__" in vars(base)):
        for name, slot in vars(base).items():
            is_in_force = getattr(type(value), name, None) is slot
            if is_in_force and type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError, TypeError):  # It may be empty.
                    attributes[name] = slot.__get__(value)
    return attributes


def _is_at_home(path: Path, value: Any) -> bool:
    """Whether `value` is a class of the module in `path`, or an object that its package made."""
    kind = type(value)
    if issubclass(kind, type):
        return not path[2:] and vars(value).get("__module__") == path[0]
    package = str(kind.__module__).partition(".")[0]
    is_own = package == path[0].partition(".")[0] or kind.__name__ in ("SimpleNamespace", "_local")
    return is_own and len(path) <= 3


def _plain_text(value: Any, depth: int = 0) -> str:
    """The text of a number, a string, an array, or a list or a set of those. Otherwise empty."""
    kind = type(value)
    if kind in _SCALARS:
        return hex(value) if kind is int else ascii(value)
    if issubclass(kind, Enum):
        return f"{kind.__name__}.{value.name}"
    if kind.__module__ in _MODULES_OF_VALUES or kind.__name__ == "ufunc":
        return f"({value!r})"
    if kind is dict and depth:
        return _plain_text(list(value.items()), depth + 1)
    is_collection = kind in (list, set, frozenset) or issubclass(kind, tuple)
    if is_collection and len(value) <= _MAX_ITEMS and depth < _MAX_DEPTH:
        items = [_plain_text(item, depth + 1) for item in list(value)]
        ordered = sorted(items) if kind in (set, frozenset) else items
        return f"{kind.__name__}({','.join(ordered)})" if all(items) else ""
    return _checksum(value) if _is_array(value) and value.nbytes <= _MAX_ARRAY_BYTES else ""


def _is_array(value: Any) -> bool:
    numpy, kind = sys.modules.get("numpy"), type(value)
    is_numpys = numpy and (kind is numpy.ndarray or issubclass(kind, numpy.generic))
    return bool(is_numpys) and not value.dtype.hasobject


def _checksum(value: Any) -> str:
    """What tells one array of numbers, or one table of pandas, from another. Otherwise empty."""
    kind = type(value)
    if kind.__name__ in _TABLES and kind.__module__.startswith("pandas"):
        with contextlib.suppress(TypeError):
            return _checksum(sys.modules["pandas"].util.hash_pandas_object(value).to_numpy())
    if not _is_array(value):
        return ""
    # The bytes of a long double are padded with whatever was in memory.
    stored = ascii(value.tolist()).encode() if value.dtype.char in "gG" else value.tobytes()
    return f"{value.dtype.name}{value.shape}{zlib.crc32(stored)}"


@functools.lru_cache(maxsize=4)
def _defaults(
    names: tuple[str, ...], search_path: tuple[str, ...], takes_all: bool, delay_s: int = 0
) -> dict[Path, str]:
    """The text of each value that a fresh process has in these modules."""
    time.sleep(delay_s)
    with TemporaryFile() as exchange:
        pickle.dump((names, search_path, takes_all), exchange)
        exchange.seek(0)
        command = [sys.executable, "-P", __file__, str(exchange.fileno())]
        quiet: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
        subprocess.run(
            command, pass_fds=[exchange.fileno()], timeout=_TIMEOUT_S, check=True, **quiet
        )
        exchange.seek(0)
        defaults: dict[Path, str] = pickle.load(exchange)
    return defaults


def _main() -> None:
    with os.fdopen(int(sys.argv[1]), "r+b") as exchange:
        names, sys.path[:], takes_all = pickle.load(exchange)
        for name in names:
            with contextlib.suppress(Exception, SystemExit):
                importlib.import_module(name)
        exchange.seek(0)
        state = _state(names, takes_all)
        pickle.dump({path: found.text for path, found in state.items()}, exchange)


if __name__ == "__main__":
    _main()
    os._exit(0)
