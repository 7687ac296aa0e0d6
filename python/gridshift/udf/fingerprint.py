"""A hash of a function that is the same in every Python process, which a pickle is not.

A pickle has file names, line numbers, random ids and the order of sets. This hash has only the
bytecode and the values that the function refers to. What an installed package defines counts by its
name and the package's version.
"""

from __future__ import annotations

import base64
import contextlib
import csv
import functools
import hashlib
import linecache
import os
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy as np

from gridshift.udf import adapters

_CODE_FIELDS = (
    "co_code co_consts co_names co_varnames co_freevars co_cellvars co_argcount "
    "co_posonlyargcount co_kwonlyargcount co_exceptiontable"
)
_UNHASHED_NAMES = (
    "__builtins__ __cached__ __dict__ __doc__ __file__ __firstlineno__ __loader__ __path__"
    " __slotnames__ __spec__ __static_attributes__ __warningregistry__ __weakref__ _abc_impl"
)


class Fingerprint:
    """Walks all that a value refers to, as pickling it would."""

    def __init__(self, value: Any) -> None:
        self.own_modules: set[ModuleType] = set()
        """The modules that are not installed, such as a file beside a notebook. Nodes lack them."""
        self.source_lines: dict[str, dict[int, str]] = {}
        """The lines of the code that is pickled by value, by file and number."""
        self._known: dict[int, tuple[Any, bytes]] = {}
        self.hex = self._digest((sys.version_info[:2], value)).hex()

    def _digest(self, value: Any) -> bytes:
        if value is None or type(value) in (bool, int, float, complex, str, type(...)):
            return hashlib.sha256(ascii(value).encode()).digest()
        if type(value) in (bytes, bytearray):
            return hashlib.sha256(b"bytes" + value).digest()
        if id(value) not in self._known:
            # A value that refers to itself finds this entry. The value is kept, and so is its id.
            self._known[id(value)] = value, ascii(getattr(value, "__qualname__", "")).encode()
            parts = b"".join(map(self._digest, (type(value).__name__, *self._parts(value))))
            self._known[id(value)] = value, hashlib.sha256(parts).digest()
        return self._known[id(value)][1]

    def _parts(self, value: Any) -> Any:
        if type(value) in (tuple, list):
            return value
        if type(value) is dict:
            # xclim's docstrings list the members of sets, in an order that changes.
            return [item for item in value.items() if not _is_docstring(item[0])]
        if type(value) in (set, frozenset):
            return sorted(map(self._digest, value))
        if type(value) is np.ndarray and not value.dtype.hasobject:
            return repr(value.dtype), value.shape, value.tobytes()
        if isinstance(value, CodeType):
            self._keep_source(value)
            return [getattr(value, field) for field in _CODE_FIELDS.split()]
        if isinstance(value, ModuleType):
            is_own = self._is_own(value.__name__)
            return _members(value) if is_own else _installed(value.__name__, "")
        if isinstance(value, FunctionType | type) and self._is_installed(value):
            return _installed(value.__module__, value.__qualname__)
        if isinstance(value, FunctionType):
            return _function_parts(value)
        if isinstance(value, type):
            return value.__qualname__, value.__bases__, _members(value)
        return self._reduced_parts(value)

    def _reduced_parts(self, value: Any) -> Any:
        if type(value).__module__.startswith("numba.") and hasattr(value, "_reduce_states"):
            # Numba adds a random id, and the signatures that it has compiled so far.
            states = value._reduce_states()
            left_out = ["uuid", *(["sigs"] if states.get("can_compile") else [])]
            return [state for state in states.items() if state[0] not in left_out]
        reducer = cloudpickle.Pickler.dispatch_table.get(type(value))
        reduced = reducer(value) if reducer else value.__reduce_ex__(4)
        if isinstance(reduced, str):  # It is pickled by its name, as the result of `lru_cache` is.
            module = getattr(value, "__module__", None) or "builtins"
            wrapped = getattr(value, "__wrapped__", None) if self._is_own(module) else None
            return _installed(module, reduced), wrapped
        return [list(part) if isinstance(part, Iterator) else part for part in reduced]

    def _is_installed(self, value: FunctionType | type) -> bool:
        """Whether a node can import `value` by its name. Built-in types always count."""
        found: Any = sys.modules.get(value.__module__)
        for name in value.__qualname__.split("."):
            found = getattr(found, name, None)
        is_built_in = isinstance(value, type) and value.__module__ == "builtins"
        return not self._is_own(value.__module__) and (found is value or is_built_in)

    def _is_own(self, name: str | None) -> bool:
        if (module := sys.modules.get(name or "")) is None or name == "__main__":
            return True
        path = Path(getattr(module, "__file__", None) or "")
        is_installed = (
            path.suffix != ".py"
            or not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
            or path.is_relative_to(sysconfig.get_path("stdlib"))
            or module.__name__.startswith("gridshift")
            or _is_as_installed(path)
        )
        if is_installed and module is not adapters:
            return False
        self.own_modules.add(module)
        return True

    def _keep_source(self, code: CodeType) -> None:
        if code.co_filename != adapters.__file__:
            for _, _, number in code.co_lines():
                if number and (line := linecache.getline(code.co_filename, number)):
                    self.source_lines.setdefault(code.co_filename, {})[number] = line


def _is_as_installed(path: Path) -> bool:
    """Whether pip has put `path` in a folder of PYTHONPATH, and nobody has edited it since."""
    for folder in filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep)):
        if recorded := _recorded_hashes(Path(os.path.abspath(folder))).get(path):
            digest = base64.urlsafe_b64encode(hashlib.sha256(path.read_bytes()).digest())
            return recorded == f"sha256={digest.decode().rstrip('=')}"
    return False


@functools.cache
def _recorded_hashes(folder: Path) -> dict[Path, str]:
    hashes: dict[Path, str] = {}
    for record in folder.glob("*.dist-info/RECORD"):
        with contextlib.suppress(OSError, ValueError, csv.Error):
            rows = csv.reader(record.read_text("utf-8").splitlines())
            hashes |= {folder / row[0]: row[1] for row in rows if len(row) > 1}
    return hashes


def _is_docstring(key: Any) -> bool:
    return isinstance(key, str) and key == "__doc__"


def _installed(module: str, name: str) -> tuple[str, str, str]:
    package = sys.modules.get(module.partition(".")[0])
    return module, name, str(getattr(package, "__version__", ""))


def _members(owner: ModuleType | type) -> list[tuple[str, Any]]:
    return [member for member in vars(owner).items() if member[0] not in _UNHASHED_NAMES.split()]


def _function_parts(function: FunctionType) -> tuple[Any, ...]:
    known, cells = function.__globals__, []
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # The variable has no value yet.
            cells.append(cell.cell_contents)
    names = cloudpickle.cloudpickle._extract_code_globals(function.__code__)
    used = {name: known[name] for name in names if name in known}
    defaults = function.__defaults__, function.__kwdefaults__
    return function.__code__, defaults, cells, used, vars(function)
