"""The fingerprint by which a function with a version is recognised in an earlier result."""

from __future__ import annotations

import copyreg
import dis
import functools
import glob
import hashlib
import io
import os
import pickle
import random
import sys
from collections.abc import Collection, Iterator, Mapping
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import cloudpickle
import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.udf.opened_files import LISTING, TIME
from gridshift.udf.pickling import MAX_LOADED_BYTES, holders_of_registry, is_sent_by_value

_MAX_HASHED_BYTES = 64 << 20
_SCALARS = (bool, int, float, complex, str, bytes)
_WRAPPED = ("__wrapped__", "pyfunc")
"""Where `functools.wraps` and `numpy.vectorize` keep the function that they wrap."""
_CLASS_BOOKKEEPING = ("__doc__", "__firstlineno__", "__module__", "__slotnames__")


def fingerprint(value: Any) -> str:
    """A hash of the data and the user's own code in `value`, which is the same in every process."""
    pickler = _DataPickler(written := io.BytesIO())
    pickler.fast = True  # A memo would tell equal objects from identical ones.
    try:
        pickler.dump(value)
    except (RecursionError, ValueError, pickle.PicklingError):  # It refers to itself.
        return os.urandom(16).hex()
    return hashlib.sha256(written.getvalue()).hexdigest()[:32]


def with_files(code: str, files: Collection[str]) -> str:
    """The fingerprint of this `code` with what `files` and folders hold now, wherever they lie."""
    return fingerprint((code, [*map(_state_of, sorted(files))]))


def _state_of(path: str) -> Any:
    if path.startswith(LISTING):
        return sorted(glob.glob(path.removeprefix(LISTING), recursive=True, include_hidden=True))
    try:
        if path.startswith(TIME):
            status = os.stat(path.removeprefix(TIME))
            return f"{status.st_size} {status.st_mtime_ns}"
        if os.path.isdir(path):
            names = sorted(os.listdir(path))
            return [(name, _state_of(os.path.join(path, name))) for name in names]
        if os.path.exists(path) and not os.path.isfile(path):  # Opening a pipe would wait.
            return "no file"
        with open(path, "rb") as file:
            if (status := os.fstat(file.fileno())).st_size > _MAX_HASHED_BYTES:
                return f"{status.st_size} {status.st_mtime_ns}"
            return hashlib.file_digest(file, "sha256").hexdigest()
    except OSError:
        return "unreadable"


class _DataPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Leaves out installed code, and all that depends on how or where values are held."""

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, ModuleType):
            return value.__name__
        if callable(value) and not isinstance(value, functools.partial):
            return str(getattr(value, "__name__", type(value).__name__)), _Definition().of(value)
        if isinstance(value, set | frozenset):
            return sorted(map(fingerprint, value))
        if isinstance(value, xr.DataArray):
            return value.name, value.variable, dict(value.coords.variables)
        if isinstance(value, xr.Dataset):
            return dict(value.variables), value.attrs
        if isinstance(value, xr.Variable):
            return value.dims, value.values, value.attrs
        if type(value) is np.ndarray or isinstance(value, pd.Index):
            array = np.asarray(value)
            items = array.tolist() if array.dtype.hasobject else array.tobytes()
            return str(array.dtype), array.shape, items
        return None


class _Definition:
    """The user's own code behind a callable, with the plain data that this code refers to.

    File names, line numbers and comments are left out, and so is what lies in files. Any other
    object counts by the parts that `pickle` would save of it.
    """

    def __init__(self) -> None:
        # Each object is held, so that its id is not used again.
        self._seen: dict[int, tuple[int, object]] = {}
        self._ancestors: set[int] = set()

    def of(self, value: Any, used_names: Collection[str] = ()) -> Any:
        """Of a module, only the members in `used_names` count."""
        if value is None or type(value) in _SCALARS:
            return value
        if id(value) in self._seen or id(value) in self._ancestors:
            return "seen", self._seen.get(id(value), (None,))[0]
        if type(value) not in (list, tuple, set, frozenset, dict, ModuleType):
            self._seen[id(value)] = len(self._seen), value
        self._ancestors.add(id(value))
        parts = self._parts(value, used_names)
        own_class = self.of(type(value)) if _is_users_own(type(value).__module__) else None
        self._ancestors.remove(id(value))
        return type(value).__name__, own_class, parts

    def _parts(self, value: Any, used_names: Collection[str]) -> Any:
        if holders_of_registry(value):
            return None
        match value:
            case list() | tuple():
                return [self.of(item, used_names) for item in value]
            case set() | frozenset():
                return sorted(fingerprint(_Definition().of(item)) for item in value)
            case dict():  # xclim writes the docstrings of its indicators in the order of a set.
                return self.of([item for item in value.items() if item[0] != "__doc__"], used_names)
            case np.ndarray() if type(value) is np.ndarray:
                # The padding between fields holds arbitrary bytes.
                is_plain = not (value.dtype.hasobject or value.dtype.names)
                return value if is_plain else self.of(value.tolist())
            case xr.Dataset():
                return self.of((dict(value.variables), value.attrs))
            case xr.DataArray():
                return self.of((value.name, value.variable, dict(value.coords.variables)))
            case xr.Variable():
                is_sent = value._in_memory or value.nbytes <= MAX_LOADED_BYTES
                held = value.compute().values if is_sent else value.encoding.get("source")
                return self.of((value.dims, value.shape, held, value.attrs))
            case pd.Series() | pd.DataFrame():
                return self.of([np.asarray(part) for part in (value, *value.axes)])
            case functools.partial():
                return self.of((value.func, value.args, value.keywords))
            case MethodType():
                return self.of((value.__func__, value.__self__))
            case staticmethod() | classmethod():
                return self.of(value.__func__)
            case property():
                return self.of(value.fget)
            case ModuleType() if _is_users_own(value.__name__):
                return self.of(_among(vars(value), used_names), used_names)
            case FunctionType() if _is_users_own(value.__globals__.get("__name__")):
                return self._function(value)
            case type() if _is_users_own(value.__module__):
                members = _among(vars(value), vars(value).keys() - _CLASS_BOOKKEEPING)
                return self.of((value.__bases__, type(value), members))
        if wrapped := _among(getattr(value, "__dict__", {}), _WRAPPED):
            return self.of(wrapped)
        if isinstance(value, type | FunctionType | BuiltinFunctionType | ModuleType | np.ufunc):
            return value.__name__
        return self.of(_pickled_parts(value))

    def _function(self, func: FunctionType) -> Any:
        steps = list(_instructions(func.__code__))
        names = {value for opcode, value in steps if opcode in dis.hasname}
        global_names = {value for opcode, value in steps if "ATTR" not in dis.opname[opcode]}
        # A cell that has no value yet equals only an empty one.
        cells = [cell.cell_contents for cell in func.__closure__ or () if cell != type(cell)()]
        used_globals = _among(func.__globals__, names & global_names)
        return steps, self.of(
            (func.__defaults__, func.__kwdefaults__, vars(func), cells, used_globals), names
        )


def _pickled_parts(value: Any) -> Any:
    """What `pickle` saves of `value`. None for a lock, or a generator that each process seeds."""
    if value is np.random.mtrand._rand or value is random._inst:
        return None
    reduce = copyreg.dispatch_table.get(type(value), lambda own: own.__reduce_ex__(4))
    try:
        reduced = reduce(value)
    except (TypeError, pickle.PicklingError):
        return None
    return [list(part) if isinstance(part, Iterator) else part for part in reduced]


def _instructions(code: CodeType) -> Iterator[tuple[int, Any]]:
    """The opcodes of `code` and of the functions inside it, each with its operand."""
    for step in dis.get_instructions(code):
        operand = code.co_consts[step.arg or 0] if step.opcode in dis.hasconst else step.argval
        if isinstance(operand, CodeType):
            yield from _instructions(operand)
        else:
            # A local counts by its position, which for a parameter decides what it is given.
            yield step.opcode, step.arg if step.opcode in dis.haslocal else operand


def _among(members: Mapping[str, Any], names: Collection[str]) -> dict[str, Any]:
    return {name: members[name] for name in sorted(names) if name in members}


def _is_users_own(module_name: object) -> bool:
    module = sys.modules.get(str(module_name))
    if module is None or module_name == "__main__":
        return True
    return str(module_name).partition(".")[0] != "gridshift" and is_sent_by_value(module)
