"""Calls a function in a fresh process like a node's child, to learn how it behaves there.

That process runs this file, which imports nothing of Gridshift. So it imports only what a node's
child will, and a crash does not end the user's session.
"""

from __future__ import annotations

import base64
import contextlib
import fcntl
import functools
import importlib
import inspect
import math
import os
import pickle
import re
import resource
import signal
import subprocess
import sys
import time
import zlib
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryFile
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np

_MAX_SAMPLE_ELEMENTS = 1 << 22
_MAX_MEMORY_BYTES = 8 << 30
_ONE_THREAD = {
    f"{name}_NUM_THREADS": "1" for name in ("MKL", "NUMBA", "NUMEXPR", "OMP", "OPENBLAS")
}
_POLL_INTERVAL_S = 0.002
_OBSERVING_S = 10
"""After so long for each repeat, no further block is begun."""
_MAX_STATE_DEPTH = 4
_MAX_STATE_ITEMS = 1000

Block = tuple[Sequence[np.ndarray], Mapping[str, slice]]
"""The arguments and the region with which an adapter is called."""
Place = tuple[str, ...]
"""A module, one of its globals, and perhaps an attribute of that."""
Observed = dict[int | str, list[Any]]
"""By a block's number, the values of each call, or None for one that raised. By the name of a
package's global, its text before and after the calls."""


class Sample(NamedTuple):
    """The type of each argument, and the length of each dimension."""

    dtypes: Sequence[str]
    sizes: Mapping[str, int]
    extents: Mapping[str, int]
    """The whole length of each dimension of which a block may have any part."""

    def random_block(self, low: float = 1, high: float = 100, gaps: float = 0) -> Block:
        """The first block, with values from `low` to `high`, of which the share `gaps` is NaN."""
        sizes, random = dict(self.sizes), np.random.default_rng(0)
        while math.prod(sizes.values()) > _MAX_SAMPLE_ELEMENTS:
            sizes[max(sizes, key=sizes.__getitem__)] //= 2
        shape = list(sizes.values())
        arguments = [random.uniform(low, high, shape).astype(dtype) for dtype in self.dtypes]
        for values in (values for values in arguments if values.dtype.kind == "f"):
            values[random.random(shape) < gaps] = np.nan
        return arguments, {dim: slice(0, size) for dim, size in sizes.items()}


class Trial(NamedTuple):
    memory_bytes: int
    """The peak of the process's private memory."""
    results: list[tuple[str, list[int]]] | None
    """The type and the shape of each result. None if the function raised an exception."""
    error: str
    mixed_dims: list[str]
    """The dimensions along which one cell's values have changed another's result."""


def in_new_process(
    task: str,
    arguments: Sequence[Any],
    timeout_s: float,
    inherited: str,
    has_threads: bool = False,
    hash_seed: int = 1,
) -> Any:
    """Runs this file's function `task` with only the `inherited` variables of the environment.

    Raises `SubprocessError` if it cannot.
    """
    environment = {name: os.environ[name] for name in inherited.split() if name in os.environ}
    environment |= {"ARROW_DEFAULT_MEMORY_POOL": "system", **({} if has_threads else _ONE_THREAD)}
    environment["PYTHONHASHSEED"] = str(hash_seed)
    # Files, because the workers of a pool that the function keeps would hold pipes open.
    with TemporaryFile() as exchange, TemporaryFile("w+", errors="replace") as output:
        pickle.dump((task, arguments), exchange)
        exchange.seek(0)
        command = [sys.executable, "-P", "-X", "faulthandler", __file__, str(exchange.fileno())]
        with subprocess.Popen(
            command,
            env=environment,
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            pass_fds=[exchange.fileno()],
            process_group=0,
        ) as process:
            try:
                status = _wait(process, timeout_s)
            finally:
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.killpg(process.pid, signal.SIGKILL)
        exchange.seek(0)
        output.seek(0)
        if status or not (report := exchange.read()):
            raise subprocess.CalledProcessError(status, command, stderr=output.read())
    return pickle.loads(report)


def _wait(process: subprocess.Popen[bytes], timeout_s: float) -> int:
    """As `process.wait`, which looks only every 50 ms. That is a third of a short trial."""
    deadline = time.monotonic() + timeout_s
    while process.poll() is None and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)
    return process.wait(0)


def try_on(pickled: str, block: Block, cell_dims: Collection[str]) -> tuple[Any, ...]:
    """The fields of a `Trial`. It also tells whether the cells along `cell_dims` are mixed."""
    adapter, results, error = _load(pickled), None, ""
    try:
        results = [(result.dtype.name, list(result.shape)) for result in adapter(*_copy(block))]
    except Exception as raised:
        error = f"{type(raised).__name__}: {raised}"
    memory_bytes = _peak_memory_bytes()
    mixed = [dim for dim in cell_dims if results and _mixes_cells(adapter, block, dim)]
    return memory_bytes, results, error, mixed


def _mixes_cells(adapter: Any, block: Block, dim: str) -> bool:
    """Whether a cell's result steadily changes with the values of its neighbours along `dim`."""
    arguments, region = block
    axis, row = list(region).index(dim), {**region, dim: slice(0, 3)}

    def between(factor: float) -> Any:
        cells = [(values * factor, values, values * factor) for values in arguments]
        joined = [np.concatenate(three, axis).astype(three[1].dtype) for three in cells]
        found = _values(adapter, (joined, row))
        return None if found is None else found[1:2]

    if (low := between(0.5)) is None or are_close(low, high := between(1.25), 1e-3):
        return False
    # A random function may give the same number twice.
    repeats = ((low, 0.5), (high, 1.25)) * 8
    return all(are_close(found, between(factor), 0) for found, factor in repeats)


def observe(
    pickled: str,
    blocks: Sequence[Block],
    packages: Collection[str],
    places: Collection[Place],
    repeats: int,
) -> Observed:
    """Calls an adapter so many times on each block, and notes `packages`' globals and `places`."""
    adapter = _load(pickled)
    texts = _texts_at(places) | _globals_of(packages)
    observed: Observed = {name: [text] for name, text in texts.items()}
    deadline = time.monotonic() + _OBSERVING_S * repeats
    for number, block in enumerate(blocks):
        if time.monotonic() < deadline:
            observed[number] = [_values(adapter, block) for _ in range(repeats)]
    for name, text in _globals_of(packages).items():
        observed.setdefault(name, []).append(text)
    return observed


def are_close(first: Any, second: Any, tolerance: float = 1e-9) -> bool:
    """Whether two observations are equal. None, which stands for an exception, equals nothing."""
    if first is None or second is None or isinstance(first, str):
        return isinstance(first, str) and first == second
    return len(first) == len(second) and np.allclose(first, second, tolerance, 0, equal_nan=True)


def _load(pickled: str) -> Any:
    return pickle.loads(pickle.loads(zlib.decompress(base64.b64decode(pickled)))[-1])


def _copy(block: Block) -> Block:
    return [values.copy() for values in block[0]], block[1]


def _values(adapter: Any, block: Block) -> np.ndarray | None:
    try:
        return np.concatenate([np.ravel(result).astype("f8") for result in adapter(*_copy(block))])
    except Exception:
        return None


def _texts_at(places: Collection[Place]) -> dict[str, str]:
    """The text of what is at each place. It imports their modules, as the function itself may."""
    texts = {}
    for module, *names in places:
        with contextlib.suppress(Exception):  # What a node lacks cannot give another number.
            value = functools.reduce(inspect.getattr_static, names, importlib.import_module(module))
            value = getattr(value, "__func__", value)
            code = value.__code__.co_qualname if type(value) is FunctionType else None
            text = _text(value, "", 0) or code or getattr(value, "__name__", type(value).__name__)
            texts[".".join([module, *names])] = text
    return texts


def _globals_of(packages: Collection[str]) -> dict[str, str]:
    """The text of each global in the loaded modules of `packages`.

    Of private ones only numbers and strings count: the others are mostly caches and flags.
    """
    prefixes = tuple(f"{package}." for package in packages)
    modules = [item for item in list(sys.modules.items()) if f"{item[0]}.".startswith(prefixes)]
    return {
        f"{module_name}.{name}": text
        for module_name, module in modules
        for name, value in list(getattr(module, "__dict__", {}).items())
        if not name.startswith("_") or (name[:2] != "__" and type(value) in (int, float, str))
        if (text := _text(value, module_name.split(".")[0], _MAX_STATE_DEPTH))
    }


def _text(value: Any, package: str, depth: int) -> str:
    """The plain data in `value`, and in the objects that `package` defines. Empty if none."""
    kind = type(value)
    if value is None or kind in (bool, float, complex, str, bytes) or issubclass(kind, np.generic):
        return ascii(value)
    if kind is int:
        return hex(value)
    if kind is np.ndarray and not value.dtype.hasobject:
        return f"{value.shape}{zlib.crc32(value.tobytes())}"
    if kind is FunctionType:
        return f"{value.__module__}.{value.__qualname__}" if depth == _MAX_STATE_DEPTH else ""
    items: list[Any] = []
    if issubclass(kind, dict):
        items = list(dict.items(value))
    elif kind in (list, tuple):
        items = list(enumerate(value))
    elif kind in (set, frozenset):
        items = [(member, None) for member in value]
    elif str((value if issubclass(kind, type) else kind).__module__).split(".")[0] == package:
        with contextlib.suppress(TypeError):
            items = [item for item in vars(value).items() if not item[0].startswith("_")]
    else:
        return ""
    if not depth or len(items) > _MAX_STATE_ITEMS:
        return ""
    # A container of objects is a registry, which grows with each that is made.
    package = "" if issubclass(kind, dict | list | tuple | set | frozenset) else package
    texts = [[_text(part, package, depth - 1) for part in item] for item in items]
    return ascii(sorted(filter(all, texts)))


def _peak_memory_bytes() -> int:
    """The most that this process has had of the memory that a node's limit counts."""
    try:
        status = Path("/proc/self/status").read_text()
    except OSError:  # macOS has no /proc. Its peak of resident memory, in bytes, is the best guess.
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    kib = {name: int(size) for name, size in re.findall(r"^Vm(\w+):\s*(\d+)", status, re.MULTILINE)}
    # The kernel keeps the peak of all mappings only. Those of libraries do not count, and stay.
    return (kib["Data"] + kib["Peak"] - kib["Size"]) << 10


def forbid_core_files() -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def _main() -> None:
    with contextlib.suppress(ValueError):  # The limit is lower already.
        resource.setrlimit(resource.RLIMIT_DATA, (_MAX_MEMORY_BYTES, _MAX_MEMORY_BYTES))
    forbid_core_files()
    # If the client is killed its pipe closes, and SIGIO then ends this process group.
    lifeline, own_id = os.dup(0), os.getpid()
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    with contextlib.suppress(OSError):
        fcntl.fcntl(lifeline, fcntl.F_SETOWN, -own_id)
        fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
    with os.fdopen(int(sys.argv[1]), "r+b") as exchange:
        task, arguments = pickle.load(exchange)
        exchange.seek(0)
        exchange.truncate()
        report = globals()[task](*arguments)
        if os.getpid() == own_id:  # A process that the function has forked may return too.
            pickle.dump(report, exchange)


if __name__ == "__main__":
    _main()
    os._exit(0)
