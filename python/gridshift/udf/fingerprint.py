"""A hash of a function that is the same in every Python process, which a pickle is not.

A pickle has file names, line numbers, random ids and the order of sets. This hash has only the
bytecode and the values that the function refers to. What the nodes import counts by its name, and
by the files and the versions of its package. If sameness cannot be shown, the hash is random.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import hashlib
import linecache
import os
import pickle
import random
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path, PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import cloudpickle
import numpy as np
import xarray as xr

from gridshift.udf import adapters, named_files, packages

_CODE_FIELDS = (
    "co_code co_consts co_names co_varnames co_freevars co_cellvars co_argcount "
    "co_posonlyargcount co_kwonlyargcount co_exceptiontable"
)
_UNHASHED_NAMES = (
    "__builtins__ __cached__ __dict__ __doc__ __file__ __firstlineno__ __loader__ __path__"
    " __slotnames__ __spec__ __static_attributes__ __warningregistry__ __weakref__ _abc_impl"
)
CACHED_FUNCTION = type(functools.cache(len))
"""The type of a function under `functools.lru_cache`."""
_DYNAMIC_IMPORTS = {
    "builtins": {"__import__"},
    "importlib": {"__import__", "import_module"},
    "_frozen_importlib": {"__import__"},
    "_frozen_importlib_external": {"SourceFileLoader", "spec_from_file_location"},
    "pkgutil": {"resolve_name"},
    "runpy": {"run_module", "run_path"},
}
"""What loads code by a name that the bytecode does not show, by the module that defines it."""
_DYNAMIC_NAMES = frozenset({"exec"}).union(*_DYNAMIC_IMPORTS.values())
_DYNAMIC_MEMBERS = {("builtins", "eval"), ("pydoc", "locate"), ("sys", "modules")}
"""These do so too, but their names are too common to count without their modules."""
_MAX_LOADED_BYTES = 256 << 20
"""The most values of lazily opened arrays that are read for one fingerprint."""


class Fingerprint:
    """Walks all that a value refers to, as pickling it would."""

    def __init__(self, value: Any) -> None:
        self.own_modules: set[ModuleType] = set()
        """The modules that are not installed, such as a file beside a notebook. Nodes lack them."""
        self.source_lines: dict[str, dict[int, str]] = {}
        """The lines of the code that is pickled by value, by file and number."""
        self.imported: set[str] = set()
        """The packages that the nodes import by name, apart from the standard library."""
        self.loaded: list[tuple[xr.Variable, xr.Variable]] = []
        """Each lazily opened variable, and a copy that holds its values."""
        self._known: dict[int, tuple[Any, bytes]] = {}
        self._own_by_name: dict[str, bool] = {}
        self._texts: set[str] = set()
        self._logs: set[str] = set()
        self._loaded_bytes = 0
        self._is_certain = True
        self._walked = self._digest((str(sys.version_info[:2]), value))
        self.hex = self._finish()

    @property
    def texts(self) -> set[str]:
        """The texts and names that were walked, but for those of files that are appended to."""
        return self._texts - self._logs

    def _finish(self) -> str:
        """The hash of what was walked, and of what that imports."""
        digest = self._digest((self._walked, [*map(self._package, sorted(self.imported))]))
        return (digest if self._is_certain else os.urandom(len(digest))).hex()

    def _digest(self, value: Any) -> bytes:
        if isinstance(value, str | PurePath):
            self._texts.add(str(value))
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
        if type(value) is type(Path()):  # Its parts would pass for names of other files.
            return [str(value)]
        if type(value) is dict:
            # xclim's docstrings list the members of sets, in an order that changes.
            return [item for item in value.items() if not _is_docstring(item[0])]
        if type(value) in (set, frozenset):
            return sorted(value, key=self._digest_apart)
        if type(value) is np.ndarray and not value.dtype.hasobject:
            return repr(value.dtype), value.shape, value.tobytes()
        if isinstance(value, CodeType):
            self._keep_source(value)
            return [getattr(value, field) for field in _CODE_FIELDS.split()]
        if isinstance(value, ModuleType):
            is_own = self._is_own(value.__name__) or sys.modules[value.__name__] is not value
            return _members(value) if is_own else self._by_name(value.__name__, "")
        if isinstance(value, FunctionType | type) and self._is_installed(value):
            return self._by_name(value.__module__, value.__qualname__)
        if isinstance(value, FunctionType):
            self._add_imports_of(value.__code__, value.__globals__.get("__package__"))
            self._logs.update(named_files.appended_to(value.__code__, _variables(value)))
            return _function_parts(value)
        if isinstance(value, type):
            return value.__qualname__, type(value), value.__bases__, _members(value)
        return self._stored_values(value) or self._reduced_parts(value)

    def _digest_apart(self, member: Any) -> bytes:
        """The digest of a set's `member`, whichever of the others come before it."""
        known, digest = len(self._known), self._digest(member)
        while len(self._known) > known:
            self._known.popitem()
        return digest

    def _stored_values(self, value: Any) -> Any:
        """The parts of `value`, if its pickle would hold only the place of its values."""
        kind = type(value).__module__.partition(".")[0], type(value).__name__
        is_variable = isinstance(value, xr.Variable) and not value._in_memory
        if not is_variable and kind not in (("dask", "Array"), ("zarr", "Array")):
            is_lazy = kind[0] == "dask" and hasattr(type(value), "__dask_graph__")
            self._is_certain &= not is_lazy and kind != ("zarr", "Group")
            return None
        self._add_import(kind[0])
        self._loaded_bytes += value.nbytes
        if not self._loaded_bytes <= _MAX_LOADED_BYTES:  # Dask may not know the size.
            self._is_certain = False
            return [None]
        if not is_variable:
            return np.asarray(value), dict(getattr(value, "attrs", {}))
        self.loaded.append((value, loaded := value.compute()))
        return loaded.dims, loaded.data, loaded.attrs

    def _reduced_parts(self, value: Any) -> Any:
        if place := shared_generator(value):
            return self._by_name(*place)
        if isinstance(value, TypeVar):  # Its pickle has a random id.
            return value.__name__, value.__bound__, value.__constraints__
        if type(value) is CACHED_FUNCTION and self._is_own(value.__module__):
            return value.__wrapped__, value.cache_parameters()
        if type(value).__module__.startswith("numba.") and hasattr(value, "_reduce_states"):
            # Numba adds a random id, and the signatures that it has compiled so far.
            states = value._reduce_states()
            left_out = ["uuid", *(["sigs"] if states.get("can_compile") else [])]
            return [state for state in states.items() if state[0] not in left_out]
        reducer = cloudpickle.Pickler.dispatch_table.get(type(value))
        reduced = reducer(value) if reducer else value.__reduce_ex__(4)
        if isinstance(reduced, str):  # It is pickled by its name, as a ufunc is.
            return self._by_name(pickle.whichmodule(value, reduced), reduced)  # type: ignore[attr-defined]
        return [list(part) if isinstance(part, Iterator) else part for part in reduced]

    def _by_name(self, module: str, name: str) -> tuple[str, str]:
        self._is_certain &= name not in _DYNAMIC_IMPORTS.get(module, ())
        self._is_certain &= (module, name) not in _DYNAMIC_MEMBERS
        self._add_import(module)
        return module, name

    def _add_import(self, module: str) -> None:
        """Notes the package of `module`, and if it is not installed, all that its files import."""
        name = module.partition(".")[0]
        if name in self.imported or name in ("", "__main__", "gridshift"):
            return
        places = packages.places(name)
        if name in sys.stdlib_module_names and all(map(_is_in_installation, places)):
            return
        self.imported.add(name)
        # A package that only the nodes have could be any.
        self._is_certain &= bool(places)
        own = [place for place in places if not _is_in_installation(place)]
        for place in (place for place in own if not packages.records(place)):
            for file in (file for file in packages.code_files(place) if file.suffix == ".py"):
                with contextlib.suppress(OSError, SyntaxError, ValueError):
                    code = compile(file.read_bytes(), file, "exec")
                    self._add_imports_of(code, name)

    def _add_imports_of(self, code: CodeType, package: str | None) -> None:
        """Notes what `code`, which belongs to `package`, imports when it runs."""
        steps = [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
        if code.co_filename != adapters.__file__:  # Those import only what a setting names.
            self._is_certain &= not _loads_unnamed_code(code, steps)
        for at, step in enumerate(steps):
            if step.opname == "IMPORT_NAME":
                is_relative = steps[at - 2].argval != 0
                self._add_import((package or "") if is_relative else step.argval)
        for inner in code.co_consts:
            if isinstance(inner, CodeType):
                self._add_imports_of(inner, package)

    @staticmethod
    def _package(name: str) -> str:
        needed = sorted(packages.requirements(name).items())
        return ascii((name, packages.version(name), packages.contents(name), needed))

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
        if module.__name__ not in self._own_by_name:
            self._own_by_name[module.__name__] = _is_sent(module)
        if is_own := self._own_by_name[module.__name__]:
            self.own_modules.add(module)
        return is_own

    def _keep_source(self, code: CodeType) -> None:
        if code.co_filename != adapters.__file__:
            for _, _, number in code.co_lines():
                if number and (line := linecache.getline(code.co_filename, number)):
                    self.source_lines.setdefault(code.co_filename, {})[number] = line


def shared_generator(value: Any) -> tuple[str, str] | None:
    """The module and the name of `value`, if it is the random generator of a whole process.

    SciPy's distributions and `from numpy.random import normal` refer to one.
    """
    if value is np.random.mtrand._rand:
        return "numpy.random.mtrand", "_rand"
    return ("random", "_inst") if value is random._inst else None


def _loads_unnamed_code(code: CodeType, steps: list[dis.Instruction]) -> bool:
    names = set(code.co_names)
    used = {("builtins", it.argval) for it in steps if it.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
    return not _DYNAMIC_NAMES.isdisjoint(names) or any(
        member in used or names.issuperset(member) for member in _DYNAMIC_MEMBERS
    )


def _is_sent(module: ModuleType) -> bool:
    """Whether `module` is pickled by value, since the nodes may not have it."""
    if module is adapters or cloudpickle.cloudpickle._is_registered_pickle_by_value(module):
        return True
    if module.__name__.partition(".")[0] == "gridshift":
        return False
    if not (
        file := getattr(module, "__file__", None)
    ):  # Built in, or a folder without __init__.py.
        return not all(_is_installed_at(Path(path)) for path in vars(module).get("__path__", ()))
    return file.endswith(".py") and not _is_installed_at(Path(file))


def _is_in_installation(path: Path) -> bool:
    is_in_site = not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
    return is_in_site or path.is_relative_to(sysconfig.get_path("stdlib"))


def _is_installed_at(path: Path) -> bool:
    """That includes what pip has put in a folder of PYTHONPATH, if nobody has edited it since."""
    if _is_in_installation(path):
        return True
    for entry in filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep)):
        if (folder := Path(os.path.abspath(entry))) in path.parents:
            relative = path.relative_to(folder)
            for hashes in packages.records(folder / relative.parts[0]).values():
                if path.is_dir() or hashes.get(str(relative)) == packages.hash_of(path):
                    return True
    return False


def _is_docstring(key: Any) -> bool:
    return isinstance(key, str) and key == "__doc__"


def _members(owner: ModuleType | type) -> list[tuple[str, Any]]:
    return [member for member in vars(owner).items() if member[0] not in _UNHASHED_NAMES.split()]


def _variables(function: FunctionType) -> dict[str, Any]:
    """The globals of `function`, and the variables that it has from functions around it."""
    known = dict(function.__globals__)
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The variable has no value yet.
            known[name] = cell.cell_contents
    return known


def _function_parts(function: FunctionType) -> tuple[Any, ...]:
    known, cells = function.__globals__, []
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # The variable has no value yet.
            cells.append(cell.cell_contents)
    names = cloudpickle.cloudpickle._extract_code_globals(function.__code__)
    used = {name: known[name] for name in names if name in known}
    defaults = function.__defaults__, function.__kwdefaults__
    about = function.__name__, function.__annotations__, vars(function)
    return function.__code__, defaults, cells, used, about
