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
import io
import linecache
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
from collections.abc import Callable, Collection, Mapping, Sequence
from contextvars import ContextVar
from pathlib import Path
from tempfile import TemporaryFile
from types import FrameType, FunctionType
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
_SYSTEM_FOLDERS = ("/dev/fd", "/etc", "/proc", "/sys", os.path.dirname(os.__file__), sys.executable)
_INSTALLED_FOLDERS = {".config", "__pycache__", "dist-packages", "site-packages", "zoneinfo"}
_MAX_WATCHED_CALLS = 32
"""Of each function. Looking for open files at every call would slow a compiler such as numba."""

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
    files: list[str]
    """The files that it has only read, apart from installed ones, if those were asked for."""
    draws: bool
    """Whether it has changed the state of a random generator that came with it."""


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
                _wait(process, timeout_s)
            finally:
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.killpg(process.pid, signal.SIGKILL)
        exchange.seek(0)
        output.seek(0)
        if (status := process.returncode) or not (report := exchange.read()):
            raise subprocess.CalledProcessError(status, command, stderr=output.read())
    return pickle.loads(report)


def _wait(process: subprocess.Popen[bytes], timeout_s: float) -> None:
    """As `process.wait`, but does not reap it, so that no other group can get its id."""
    deadline = time.monotonic() + timeout_s
    with contextlib.suppress(ChildProcessError):  # A program that ignores SIGCHLD has no zombies.
        while not os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if time.monotonic() > deadline:
                raise subprocess.TimeoutExpired(process.args, timeout_s)
            time.sleep(_POLL_INTERVAL_S)


def try_on(
    pickled: str, block: Block, cell_dims: Collection[str], notes_files: bool
) -> tuple[Any, ...]:
    """The fields of a `Trial`. It also tells whether the cells along `cell_dims` are mixed."""
    opened = _OpenedFiles()
    if notes_files:
        opened.watch()
    unpickler = _unpickler(pickled)
    adapter, results, error = unpickler.load(), None, ""
    generators = [own for own in unpickler.memo.copy().values() if _holds_random_state(own)]
    del unpickler
    states = pickle.dumps(generators)
    try:
        results = [(result.dtype.name, list(result.shape)) for result in adapter(*_copy(block))]
    except Exception as raised:
        error = f"{type(raised).__name__}: {raised}"
    sys.settrace(None)
    memory_bytes = _peak_memory_bytes()
    mixed = [dim for dim in cell_dims if results and _mixes_cells(adapter, block, dim)]
    draws = pickle.dumps(generators) != states
    return memory_bytes, results, error, mixed, opened.only_read(), draws


def _holds_random_state(value: Any) -> bool:
    """It goes by names, since importing NumPy's generators would count as the function's memory."""
    kinds = {"BitGenerator", "Generator", "RandomState", "SeedSequence", "Random"}
    module = str(type(value).__module__)
    return (module == "random" or module.startswith("numpy.random")) and any(
        kind.__name__ in kinds for kind in type(value).__mro__
    )


class _OpenedFiles:
    """Notes the files that Python opens, and those that compiled code has open at a call."""

    def __init__(self) -> None:
        self._read, self._written = set[str](), set[str]()
        self._free_descriptor, self._calls = -1, dict[tuple[str, int], int]()

    def watch(self) -> None:
        sys.addaudithook(self._on_event)
        sys.settrace(self._on_call)

    def only_read(self) -> list[str]:
        def is_data(path: Path) -> bool:
            is_of_system = any(map(path.is_relative_to, _SYSTEM_FOLDERS))
            return (
                not is_of_system
                and _INSTALLED_FOLDERS.isdisjoint(path.parts)
                and os.path.isfile(path)
            )

        # Python reads code to show the line of a warning, and to import what it has not compiled.
        code = [entry[-1] for entry in linecache.cache.values()]
        code += [inspect.getattr_static(own, "__file__", None) for own in [*sys.modules.values()]]
        ignored = self._written | {os.path.abspath(path) for path in code if isinstance(path, str)}
        return [path for path in self._read - ignored if is_data(Path(path))]

    def _note(self, path: str, flags: int) -> None:
        (self._written if flags & os.O_ACCMODE else self._read).add(os.path.abspath(path))

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and isinstance(arguments[0], str | bytes | os.PathLike):
            self._note(os.fsdecode(arguments[0]), arguments[2])

    def _on_call(self, frame: FrameType, *_: Any) -> None:
        place = frame.f_code.co_filename, frame.f_code.co_firstlineno
        count = self._calls[place] = self._calls.get(place, 0) + 1
        if count > _MAX_WATCHED_CALLS:
            return
        with contextlib.suppress(OSError):
            os.close(free := os.dup(1))
            for descriptor in (
                range(self._free_descriptor, free) if self._free_descriptor > 0 else ()
            ):
                with contextlib.suppress(OSError):
                    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
                    self._note(os.readlink(f"/proc/self/fd/{descriptor}"), flags)
            self._free_descriptor = free


def _mixes_cells(adapter: Any, block: Block, dim: str) -> bool:
    """Whether a cell's result steadily changes with its neighbours along `dim`."""
    arguments, region = block
    axis, row = list(region).index(dim), {**region, dim: slice(0, 3)}

    def between(factor: float) -> Any:
        cells = [(values * factor, values, values * factor) for values in arguments]
        joined = [np.concatenate(three, axis).astype(three[1].dtype) for three in cells]
        found = _values(adapter, (joined, row))
        return None if found is None else found[1:2]

    if (low := between(0.5)) is None:
        return False
    other: Callable[[], Any] = functools.partial(between, 1.25)
    if are_close(low, high := other(), 1e-3):
        # Without neighbours NumPy rounds otherwise, which matters for a result near 0.
        other = functools.partial(_values, adapter, block)
        if (high := other()) is None or np.allclose(low, high, 1e-3, _noise(block), equal_nan=True):
            return False
    # A random function may give the same number twice.
    return all(are_close(low, between(0.5), 0) and are_close(high, other(), 0) for _ in range(8))


def _noise(block: Block) -> float:
    """The rounding error of a plain sum of the block's values."""
    values = block[0][0]
    precision = np.finfo(values.dtype if values.dtype.kind == "f" else float).eps
    return float(precision) * float(values.sum(dtype=float)) * math.sqrt(values.size)


def observe(
    pickled: str,
    blocks: Sequence[Block],
    packages: Collection[str],
    places: Collection[Place],
    repeats: int,
) -> Observed:
    """Calls an adapter so many times on each block, and notes `packages`' globals and `places`."""
    adapter = _unpickler(pickled).load()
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


def _unpickler(pickled: str) -> Any:
    *_, inner = pickle.loads(zlib.decompress(base64.b64decode(pickled)))
    return pickle.Unpickler(io.BytesIO(inner))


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

    Of private ones only numbers and strings count, also inside them: the rest are mostly caches and
    flags.
    """
    prefixes = tuple(f"{package}." for package in packages)
    modules = [item for item in list(sys.modules.items()) if f"{item[0]}.".startswith(prefixes)]
    hidden = {
        f"{module_name}.{name}[{key!r}]": _text(held, "", 0)
        for module_name, module in modules
        for name, value in list(getattr(module, "__dict__", {}).items())
        for key, held in _held_in(value, module_name.split(".")[0]).items()
        if name[:2] != "__" and type(key) is str and not _is_special_name(key)
        if type(held) in (int, float, str)
    }
    return hidden | {
        f"{module_name}.{name}": text
        for module_name, module in modules
        for name, value in list(getattr(module, "__dict__", {}).items())
        if not name.startswith("_") or (name[:2] != "__" and type(value) in (int, float, str))
        if (text := _text(value, module_name.split(".")[0], _MAX_STATE_DEPTH))
    }


def _is_special_name(key: Any) -> bool:
    return type(key) is str and key[:2] == key[-2:] == "__"


def _held_in(value: Any, package: str) -> dict[Any, Any]:
    """What a dict, a context variable, or a closure or an object of `package` holds by name."""
    kind, held = type(value), {}
    with contextlib.suppress(LookupError, TypeError, ValueError, AttributeError):
        if issubclass(kind, dict):
            held = dict(dict.items(value))
        elif kind is ContextVar:
            held = {"value": value.get()}
        elif kind is FunctionType and str(value.__module__).split(".")[0] == package:
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            held = {name: cell.cell_contents for name, cell in cells}
        elif str(kind.__module__).split(".")[0] == package:
            held = dict(object.__getattribute__(value, "__dict__"))
    return held if len(held) <= _MAX_STATE_ITEMS else {}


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
        # A module's own `__cached__` and the like say only how it was imported.
        items = [(key, own) for key, own in dict.items(value) if not _is_special_name(key)]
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
