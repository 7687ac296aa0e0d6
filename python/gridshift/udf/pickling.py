"""Turns a function into the text that a plan holds."""

from __future__ import annotations

import base64
import contextlib
import dis
import functools
import importlib
import io
import linecache
import marshal
import operator
import os
import pickle
import random
import sys
import zlib
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from types import CodeType, EllipsisType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
import xarray as xr

from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.udf import (
    adapters,
    blocks,
    generators,
    opened_files,
    packages,
    preparation,
    quantities,
    stand_ins,
)

_MAX_PICKLE_CHARS = 5_000_000
"""The engine reads plans of up to 6 MiB."""
MAX_LOADED_BYTES = 256 << 20
"""A larger lazily opened array is sent by its place, and never with its values."""
_MIN_DELTA_ENCODED_LABELS = 1000
_MODULE_NAMES = ("__package__", "__file__")
"""What a function needs of its module, even if the module itself is not sent."""
_IMPORT_STATE = ("__builtins__", "__loader__", "__spec__")
_IMPORTED_WHOLE = ("cftime", "numpy", "pandas", "xarray", "xclim", "xsdba")
"""The packages whose import leaves little for that of their modules."""
_CACHED_FUNCTION = type(functools.cache(len))
_SENT_MODULES = (
    adapters,
    blocks,
    generators,
    opened_files,
    packages,
    preparation,
    quantities,
    stand_ins,
)
"""The parts of Gridshift that run in the nodes' children, which need not have it installed."""


class Pickled(NamedTuple):
    text: str
    undeclared_packages: dict[str, bool]
    """The less common packages that it needs, unless the user has declared their settings. Each
    says whether the function names it itself."""
    packages_with_constants: list[str]
    """The common packages whose public globals must be the same on the nodes."""
    required_packages: set[str]
    """All that the nodes may import for it."""
    generators: list[Any]
    """The random generators of which it has copies."""
    imports: list[str]
    """The installed modules that unpickling imports, and that a node had better import once."""
    holds_lazy_array: bool
    """Whether it holds one that is no argument, as a global."""


def dumps(
    adapter: Any,
    name: str,
    setup: Callable[[], object] | EllipsisType | None,
    environment: Mapping[str, str | None] | None,
    notes_files: bool,
    allowed_reads: Mapping[str, Any] | None,
) -> Pickled:
    """The pickle of `adapter`, which holds the function `name`, with all that is not installed.

    If it `notes_files`, `allowed_reads` are the keywords of `reading_only`. None allows all.
    """
    try:
        # A lazily opened array goes with its values, if there is room for them.
        for loads_arrays in (True, False):
            pickled = _dumps(adapter, setup, environment, notes_files, allowed_reads, loads_arrays)
            if len(pickled.text) <= _MAX_PICKLE_CHARS:
                return pickled
    except (TypeError, pickle.PicklingError, RecursionError) as error:
        raise RequestRefused(
            f"the function {name} cannot be sent to the nodes: {error}\n"
            "  Create such objects inside the function."
        ) from error
    raise RequestRefused(
        f"the function {name}, with its arguments and coordinates, takes {len(pickled.text):,} "
        f"bytes, and may take {_MAX_PICKLE_CHARS:,}\n"
        "  Pass large arrays as lazy arguments, or read them inside the function."
    )


def _dumps(
    adapter: Any,
    setup: Any,
    environment: Mapping[str, str | None] | None,
    notes_files: bool,
    allowed_reads: Mapping[str, Any] | None,
    loads_arrays: bool,
) -> Pickled:
    is_declared, setup = setup is not ..., None if setup is ... else setup
    # A first pass finds the packages, which decide what comes before and after the adapter.
    first = _Pickler(io.BytesIO(), loads_arrays=False).dump_by_value((adapter, setup))
    if accessors := _accessors_among(first.names):
        first = _Pickler(io.BytesIO(), loads_arrays=False).dump_by_value(
            (adapter, setup, accessors)
        )
    imported, held = first.imported, generators.holders_of_state(first.generators)
    repeats = [(own, count) for own in held if (count := generators.earlier_calls(own))]
    versions = {name: version for name in sorted(imported) if (version := packages.version(name))}
    required, unfamiliar = packages.with_required(imported), packages.unfamiliar(imported)
    undeclared = {} if is_declared else {name: name in imported for name in unfamiliar}
    # What an import keeps of a variable shows when undeclared packages are compared.
    at_import = [name for name in unfamiliar if undeclared.get(name, True)]
    # Only the names of the user's other variables are sent.
    unsent = {*os.environ} - {*preparation.INHERITED_VARIABLES.split(), *(environment or ())}
    unsent |= {preparation.EVERY_VARIABLE} if environment is None else set()
    settings = preparation.options_of(required), preparation.filters_of(required), setup
    # Both watches begin before the adapter is unpickled, since that imports its packages.
    variables = _Call(preparation.Watch, sorted(unsent), unfamiliar, at_import)
    opened = _Call(opened_files.watch, unfamiliar) if notes_files else None
    if opened and allowed_reads is not None:
        guard = {"adapter": adapter, "opened": opened, **allowed_reads}
        adapter = functools.partial(opened_files.reading_only, **guard)
    steps = (
        _Call(packages.check, versions),
        [_Call(*setting) for setting in preparation.standard_settings()],
        _Call(preparation.set_environment, environment or {}),
        (variables, opened, _Call(preparation.add_accessors, accessors)),
        _Call(preparation.prepared, adapter, *settings, variables),
        *(_Call(generators.advance, *repeat) for repeat in repeats),
    )
    pickler = _Pickler(inner := io.BytesIO(), loads_arrays)
    pickler.dump_by_value(_Call(operator.getitem, steps, 4))
    outer = pickle.dumps((sys.version_info[:2], pickler.source_lines, inner.getvalue()))
    loaded = (name for name in packages.WITH_CONSTANTS if name in sys.modules)
    with_constants = [name for name in loaded if name.partition(".")[0] in imported]
    text = base64.b64encode(zlib.compress(outer)).decode()
    imports = first.costly_imports()
    return Pickled(text, undeclared, with_constants, required, held, imports, first.has_lazy_array)


def _accessors_among(names: Collection[str]) -> list[tuple[type, str, Any]]:
    """xarray's accessors with these `names`. Code that says `x.cf` need not name cf_xarray."""
    return [
        (holder, name, member)
        for holder in (xr.DataArray, xr.Dataset)
        for name, member in vars(holder).items()
        if name in names and type(member).__module__ == xr.register_dataset_accessor.__module__
    ]


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Sends the modules that are not installed, such as a file beside a notebook, by value."""

    def __init__(self, file: Any, loads_arrays: bool) -> None:
        super().__init__(file)
        self.imported: set[str] = set()
        """The packages that the nodes import by name, apart from the standard library."""
        self.source_lines: dict[str, dict[int, str]] = {}
        """The lines of the user's code that is pickled by value, by file and number."""
        self.names: set[str] = set()
        """The globals and attributes that the user's code names."""
        self.generators: list[Any] = []
        self.has_lazy_array = False
        self._loads_arrays = loads_arrays
        self._registrations = contextlib.ExitStack()
        self._seen_modules: set[str] = set()
        self._referred_to: set[str] = set()
        self._empty_modules: dict[ModuleType, _Call] = {}

    def dump_by_value(self, value: Any) -> _Pickler:
        with self._registrations:
            self.dump(value)
        return self

    def costly_imports(self) -> list[str]:
        """Packages and their subpackages, so that other functions of them have the same list."""
        parts = [name.split(".") for name in self._referred_to]
        names = {".".join(own[: 1 if own[0] in _IMPORTED_WHOLE else 2]) for own in parts}
        names = {name for name in names if name.partition(".")[0] in self.imported}
        return sorted(names - {"numpy", *["pandas"] * ("xarray" in names)})

    def reducer_override(self, value: Any) -> Any:
        self.has_lazy_array |= type(value) is Variable
        if holders := holders_of_registry(value):
            # Each of them adds its units to the registry when it is imported.
            return getattr, (_Call(operator.getitem, holders, -1), "units")
        if isinstance(value, ModuleType):
            self._note_module(value.__name__)
        elif isinstance(value, np.ufunc):
            self._note_module(pickle.whichmodule(value, value.__name__))  # type: ignore[attr-defined]
        elif callable(value):
            self._note_module(getattr(value, "__module__", None))
        if isinstance(value, ModuleType) and value in self._empty_modules:
            members = {name: it for name, it in vars(value).items() if name not in _IMPORT_STATE}
            members |= {"__path__": list(members["__path__"])} if "__path__" in members else {}
            return operator.getitem, ((self._empty_modules[value],), 0), members
        # SciPy's distributions and `from numpy.random import normal` refer to these generators.
        if value is np.random.mtrand._rand:
            return getattr, (_Call(importlib.import_module, "numpy.random.mtrand"), "_rand")
        if value is random._inst:
            return getattr, (random, "_inst")
        if isinstance(value, (*adapters.GENERATORS, np.random.SeedSequence)):
            self.generators.append(value)
        if type(value) is _CACHED_FUNCTION and self._is_sent(value.__module__):
            parameters = value.cache_parameters()
            cache = _Call(functools.lru_cache, parameters["maxsize"], parameters["typed"])
            return operator.call, (cache, value.__wrapped__)
        if isinstance(value, CodeType):  # cloudpickle would drop the file's name from tracebacks.
            self._note_code(value)
            # The first bytes depend on reference counts, and equal trials would not be recognised.
            return marshal.loads, (marshal.dumps(marshal.loads(marshal.dumps(value))),)
        is_lazy = type(value) is xr.Variable and not value._in_memory
        if is_lazy and self._loads_arrays and value.nbytes <= MAX_LOADED_BYTES:
            return operator.getitem, ((value.compute(),), 0)
        # Labels are written as differences, so that 45 years of hours compress to a few kilobytes.
        is_list = type(value) is np.ndarray and value.ndim == 1
        if not is_list or value.dtype.kind not in "iM" or value.size < _MIN_DELTA_ENCODED_LABELS:
            return super().reducer_override(value)
        steps = _Call(np.frombuffer, np.diff(value.astype("i8"), prepend=0).tobytes(), "i8")
        return np.ndarray.astype, (_Call(np.cumsum, steps), value.dtype)

    def _note_module(self, name: object) -> None:
        """Decides whether the module is sent or imported, before anything of it is pickled."""
        if not isinstance(name, str) or name in self._seen_modules or name == "__main__":
            return
        self._seen_modules.add(name)
        if (module := sys.modules.get(name)) is None:
            return
        if not is_sent_by_value(module):
            self._note_import(name)
            self._referred_to.add(name)
            return
        self._empty_modules[module] = empty = _Call(ModuleType, name)
        # A module's functions get its own dict as their globals, so that both see what either sets.
        names = {key: vars(module)[key] for key in _MODULE_NAMES if key in vars(module)}
        self.globals_ref[id(vars(module))] = _Call(operator.ior, _Call(vars, empty), names)
        # A folder without __init__.py defines nothing, and may have installed packages under it.
        if names.get("__file__") and name not in cloudpickle.list_registry_pickle_by_value():
            cloudpickle.register_pickle_by_value(module)
            self._registrations.callback(cloudpickle.unregister_pickle_by_value, module)

    def _note_import(self, module: str) -> None:
        name = module.partition(".")[0]
        if name in self.imported or name in ("", "__main__", "cloudpickle", "gridshift"):
            return
        is_standard = name in sys.stdlib_module_names
        if not is_standard or not all(map(packages.is_in_installation, packages.places(name))):
            self.imported.add(name)

    def _note_code(self, code: CodeType) -> None:
        """Keeps the lines of `code` for tracebacks, and notes what it imports when it runs."""
        if all(code.co_filename != module.__file__ for module in _SENT_MODULES):
            self.names.update(code.co_names)
            for _, _, number in code.co_lines():
                if number and (line := linecache.getline(code.co_filename, number)):
                    self.source_lines.setdefault(code.co_filename, {})[number] = line
        has_import = dis.opmap["IMPORT_NAME"] in code.co_code[::2]  # Disassembling is slow.
        instructions = dis.get_instructions(code) if has_import else ()
        steps = [step for step in instructions if step.opname != "EXTENDED_ARG"]
        for at, step in enumerate(steps):
            if step.opname == "IMPORT_NAME" and steps[at - 2].argval == 0:  # It is not relative.
                self._note_import(step.argval)
        for inner in code.co_consts:
            if isinstance(inner, CodeType):
                self._note_code(inner)

    def _is_sent(self, name: str) -> bool:
        module = sys.modules.get(name)
        return module is None or name == "__main__" or module in self._empty_modules


def holders_of_registry(value: Any) -> list[ModuleType]:
    """The installed modules whose `units` is `value`, if that is a registry of Pint.

    `850 * units.hPa` is how MetPy is used, and no registry can be pickled.
    """
    kind = type(value)
    if not (str(kind.__module__).startswith("pint.") and kind.__name__.endswith("Registry")):
        return []
    modules = (own for name, own in sys.modules.copy().items() if name.endswith(".units"))
    return [own for own in modules if vars(own).get("units") is value and not is_sent_by_value(own)]


def is_sent_by_value(module: ModuleType) -> bool:
    """Whether `module` is pickled by value, since the nodes may not have it."""
    if module in _SENT_MODULES or cloudpickle.cloudpickle._is_registered_pickle_by_value(module):
        return True
    if module.__name__.partition(".")[0] == "gridshift":
        return False
    if file := getattr(module, "__file__", None):
        return file.endswith(".py") and not packages.is_installed_at(Path(file))
    # It is built in, or a folder without __init__.py.
    return not all(packages.is_installed_at(Path(at)) for at in vars(module).get("__path__", ()))


class _Call:
    """Unpickles as what `function` returns for `arguments`."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced
