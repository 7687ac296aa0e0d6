"""Calls a function in a fresh process like a node's child, to learn how it behaves there.

That process runs this file, which imports nothing of Gridshift. So it imports only what a node's
child will, and a crash does not end the user's session.
"""

from __future__ import annotations

import base64
import contextlib
import functools
import gc
import importlib
import inspect
import io
import os
import pickle
import re
import signal
import subprocess
import sys
import time
import traceback
import zlib
from collections.abc import Collection, Mapping, Sequence
from contextvars import ContextVar
from pathlib import Path
from tempfile import TemporaryFile
from types import FunctionType
from typing import Any

import numpy as np

MAX_MEMORY_BYTES = 8 << 30
_ONE_THREAD = {
    f"{name}_NUM_THREADS": "1" for name in ("MKL", "NUMBA", "NUMEXPR", "OMP", "OPENBLAS")
}
_POLL_INTERVAL_S = 0.002
_INTERPRETED_PACKAGES = ("xclim.", "xsdba.")
_COMPILER_BYTES = 256 << 20
"""What numba takes on a node to compile the kernels that a trial has interpreted."""
_SHOWN_FRAMES = 3
"""How many of an exception's innermost frames are shown, after the function's own."""
_MAX_STATE_DEPTH = 4
_MAX_STATE_ITEMS = 1000

Place = tuple[str, ...]
"""A module, one of its globals, and perhaps an attribute of that."""


def in_new_process(
    task: str,
    arguments: Sequence[Any],
    timeout_s: float,
    inherited: str,
    hash_seed: int = 0,
) -> Any:
    """Runs this file's function `task` with only the `inherited` variables of the environment.

    Raises `SubprocessError` if it cannot.
    """
    environment = {name: os.environ[name] for name in inherited.split() if name in os.environ}
    environment |= {"ARROW_DEFAULT_MEMORY_POOL": "system", **_ONE_THREAD}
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
    pickled: str, places: Collection[Place], packages: Mapping[str, bool]
) -> tuple[Any, ...]:
    """Calls what is `pickled`. Returns fields of a `function.Trial`, and then the `texts_at`."""
    # As in a node's fork server, since collections would take a fifth of the time of the imports.
    gc.disable()
    unpickler = _unpickler(pickled)
    task, outcome, error = unpickler.load(), None, ""
    gc.freeze()
    gc.enable()
    generators = [own for own in unpickler.memo.copy().values() if _holds_random_state(own)]
    del unpickler
    states = pickle.dumps(generators)
    # The user's process compares its numbers for a less common package, and may compile them.
    interpreted = [] if any(packages.values()) else _interpret_kernels()
    try:
        outcome = tuple(task())
    except Exception as raised:
        frames = traceback.extract_tb(raised.__traceback__)
        own = [frame for frame in frames if Path(frame.filename).parent != Path(__file__).parent]
        lines = [
            f"{type(raised).__name__}: {raised}\n",
            *traceback.format_list(own[:1] + own[1:][-_SHOWN_FRAMES:]),
        ]
        error = "".join(lines).rstrip()
    sys.settrace(None)
    memory_bytes = _peak_memory_bytes() + _COMPILER_BYTES * bool(interpreted)
    opened = vars(sys).get("gridshift_opened_files")  # See `opened_files.watch`.
    draws, files = pickle.dumps(generators) != states, opened.take_read() if opened else []
    return outcome, error, memory_bytes, files, draws, texts_at(places, packages)


def _interpret_kernels() -> list[Any]:
    """Has numba run the kernels of some packages as Python. The list grows with each such call.

    Compiling them would take ten times as long as the rest of the trial (journal 4402).
    """
    interpreted: list[Any] = []
    kind: Any = getattr(sys.modules.get("numba.core.dispatcher"), "Dispatcher", None)
    if (compiled := getattr(kind, "_compile_for_args", None)) is None:
        return interpreted

    def interpret(kernel: Any, *args: Any) -> Any:
        interpreted.append(None)
        try:
            result = kernel.py_func(
                *(own.value if type(own).__name__ == "OmittedArg" else own for own in args)
            )
        except Exception:  # It may use what only compiled code has.
            return compiled(kernel, *args)(*args)
        return result.item() if isinstance(result, np.generic) else result  # As numba returns it.

    def callable_for(kernel: Any, *args: Any) -> Any:
        is_listed = str(kernel.py_func.__module__).startswith(_INTERPRETED_PACKAGES)
        return functools.partial(interpret, kernel) if is_listed else compiled(kernel, *args)

    kind._compile_for_args = callable_for
    return interpreted


def _holds_random_state(value: Any) -> bool:
    """It goes by names, since importing NumPy's generators would count as the function's memory."""
    kinds = {"BitGenerator", "Generator", "RandomState", "SeedSequence", "Random"}
    module = str(type(value).__module__)
    return (module == "random" or module.startswith("numpy.random")) and any(
        kind.__name__ in kinds for kind in type(value).__mro__
    )


def observe(
    pickled: str, places: Collection[Place], packages: Mapping[str, bool]
) -> tuple[dict[Place, str], dict[Place, str]]:
    """The `texts_at` these places, before and after the process is prepared for a function."""
    fresh = texts_at(places, packages)
    _unpickler(pickled).load()
    return fresh, texts_at(places, packages)


def _unpickler(pickled: str) -> Any:
    *_, inner = pickle.loads(zlib.decompress(base64.b64decode(pickled)))
    return pickle.Unpickler(io.BytesIO(inner))


def texts_at(places: Collection[Place], packages: Mapping[str, bool]) -> dict[Place, str]:
    """The text of what is at each place, and of each public global of `packages`.

    Each of those says whether its private globals count too. The modules of the places are
    imported, as the function itself may import them.
    """
    texts = {}
    for module, *names in places:
        with contextlib.suppress(Exception):  # What a node lacks cannot give another number.
            value = functools.reduce(inspect.getattr_static, names, importlib.import_module(module))
            value = getattr(value, "__func__", value)
            code = value.__code__.co_qualname if type(value) is FunctionType else None
            text = _text(value, "", 0) or code or getattr(value, "__name__", type(value).__name__)
            texts[module, *names] = text
    return texts | _globals_of(packages)


def _globals_of(packages: Mapping[str, bool]) -> dict[Place, str]:
    texts: dict[Place, str] = {}
    for module_name, module in list(sys.modules.items()):
        for package in (name for name in packages if f"{module_name}.".startswith(f"{name}.")):
            for name, value in list(getattr(module, "__dict__", {}).items()):
                if not name.startswith("_"):
                    texts[module_name, name] = _text(value, package.split(".")[0], _MAX_STATE_DEPTH)
                elif packages[package] and not _is_special_name(name):
                    texts |= _private_texts((module_name, name), value)
    return {place: text for place, text in texts.items() if text}


def _private_texts(place: Place, value: Any) -> dict[Place, str]:
    """A private dict may be a cache, so each key has a place of its own, and new ones count not."""
    if type(value) is dict and len(value) <= _MAX_STATE_ITEMS:
        named = ((key, own) for key, own in list(value.items()) if type(key) is str)
        return {(*place, key): _text(own, "", 0) for key, own in named}
    return {place: _text(value, "", 0)}


def _is_special_name(key: Any) -> bool:
    return type(key) is str and key[:2] == key[-2:] == "__"


def _text(value: Any, package: str, depth: int) -> str:
    """The plain data in `value`, and in the objects that `package` defines. Empty if none."""
    with contextlib.suppress(LookupError):
        value = value.get() if type(value) is ContextVar else value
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
    # A list of names is often made from a set, whose order differs in each process.
    elif kind in (set, frozenset) or (kind is list and all(type(own) is str for own in value)):
        items = [(member, None) for member in value]
    elif kind in (list, tuple):
        items = list(enumerate(value))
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
        import resource

        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    kib = {name: int(size) for name, size in re.findall(r"^Vm(\w+):\s*(\d+)", status, re.MULTILINE)}
    # The kernel keeps the peak of all mappings only. Those of libraries do not count, and stay.
    return (kib["Data"] + kib["Peak"] - kib["Size"]) << 10


def _main() -> None:
    import fcntl
    import resource

    with contextlib.suppress(ValueError):  # The limit is lower already.
        resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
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
