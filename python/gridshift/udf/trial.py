"""Tries a function on a small sample, to learn what it returns and how much memory it starts with.

The trial has a process of its own, which runs this file. So it imports only what a node's child
will, and a crash does not end the user's session.
"""

from __future__ import annotations

import base64
import contextlib
import fcntl
import json
import math
import os
import pickle
import re
import resource
import signal
import subprocess
import sys
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any, NamedTuple

_MAX_SAMPLE_ELEMENTS = 1 << 22
_MAX_MEMORY_BYTES = 8 << 30
_ENVIRONMENT = {
    **{f"{name}_NUM_THREADS": "1" for name in ("MKL", "NUMBA", "NUMEXPR", "OMP", "OPENBLAS")},
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}
"""What a node sets for its children, as far as it changes their memory."""
_RANGES = ((1, 100, 0), (230, 320, 0), (-2, 2, 0), (0, 30, 0.2))
"""The least and the greatest value of each set of observed arguments, and the share of its gaps."""
_MAX_OBSERVED_ELEMENTS = 1 << 12

Observed = list[list[list[float] | None]]
"""For each set of arguments, some values from each call. None for a call that raised."""


class Sample(NamedTuple):
    """The type of each argument, and the length of each dimension."""

    dtypes: Sequence[str]
    sizes: Mapping[str, int]

    def limited(self) -> Sample:
        sizes = dict(self.sizes)
        while math.prod(sizes.values()) > _MAX_SAMPLE_ELEMENTS:
            sizes[max(sizes, key=sizes.__getitem__)] //= 2
        return Sample(self.dtypes, sizes)


class Trial(NamedTuple):
    memory_bytes: int
    """The peak of the process's private memory."""
    results: list[tuple[str, list[int]]] | None
    """The type and the shape of each result. None if the function raised an exception."""
    error: str


def run(pickled: str, sample: Sample, timeout_s: float) -> Trial:
    """Calls an adapter on a `sample`. Raises `SubprocessError` if it cannot."""
    return Trial(*_in_new_process([pickled, sample, None], timeout_s, _ENVIRONMENT))


def observe_in_new_process(
    pickled: str, sample: Sample, repeats: int, timeout_s: float, is_as_on_a_node: bool = True
) -> Observed:
    """Like `observe`. Raises `SubprocessError` if it cannot."""
    environment = _ENVIRONMENT if is_as_on_a_node else {}
    return _in_new_process([pickled, sample, repeats], timeout_s, environment)


def _in_new_process(request: list[Any], timeout_s: float, environment: dict[str, str]) -> list[Any]:
    # Files, because the workers of a pool that the function keeps would hold pipes open.
    with TemporaryFile("w+") as exchange, TemporaryFile("w+", errors="replace") as output:
        json.dump(request, exchange)
        exchange.seek(0)
        command = [sys.executable, "-P", "-X", "faulthandler", __file__, str(exchange.fileno())]
        with subprocess.Popen(
            command,
            env=os.environ | environment,
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            pass_fds=[exchange.fileno()],
            process_group=0,
        ) as process:
            try:
                status = process.wait(timeout_s)
            finally:
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.killpg(process.pid, signal.SIGKILL)
        exchange.seek(0)
        output.seek(0)
        if status or not (report := exchange.read()):
            raise subprocess.CalledProcessError(status, command, stderr=output.read())
    return list(json.loads(report))


def observe(pickled: str, sample: Sample, repeats: int) -> Observed:
    """Calls an adapter so many times on each of a few sets of arguments, which never change."""
    import numpy as np

    adapter, (dtypes, sizes) = _load(pickled), sample.limited()
    random, shape = np.random.default_rng(0), list(sizes.values())

    def call(arguments: list[Any]) -> list[float] | None:
        try:
            returned = adapter([own.copy() for own in arguments], _region(sizes))
            values = np.concatenate([np.ravel(own).astype("f8") for own in returned])
        except Exception:
            return None
        return list(values[:: 1 + values.size // _MAX_OBSERVED_ELEMENTS].tolist())

    observed = []
    for low, high, gaps in _RANGES:
        arguments = [random.uniform(low, high, shape).astype(dtype) for dtype in dtypes]
        for own in (own for own in arguments if own.dtype.kind == "f"):
            own[random.random(shape) < gaps] = np.nan
        observed.append([call(arguments) for _ in range(repeats)])
    return observed


def _load(pickled: str) -> Any:
    return pickle.loads(pickle.loads(zlib.decompress(base64.b64decode(pickled)))[-1])


def _region(sizes: Mapping[str, int]) -> dict[str, slice]:
    return {dim: slice(0, size) for dim, size in sizes.items()}


def _try(pickled: str, wanted: Sample) -> Trial:
    import numpy as np

    adapter, (dtypes, sizes) = _load(pickled), wanted.limited()
    random, results, error = np.random.default_rng(0), None, ""
    sample = [random.uniform(1, 100, list(sizes.values())).astype(dtype) for dtype in dtypes]
    try:
        returned = adapter(sample, _region(sizes))
        results = [(result.dtype.name, list(result.shape)) for result in returned]
    except Exception as raised:
        error = f"{type(raised).__name__}: {raised}"
    return Trial(_peak_memory_bytes(), results, error)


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
    with os.fdopen(int(sys.argv[1]), "r+") as exchange:
        pickled, fields, repeats = json.load(exchange)
        exchange.seek(0)
        exchange.truncate()
        sample = Sample(*fields)
        tried = observe(pickled, sample, repeats) if repeats else _try(pickled, sample)
        if os.getpid() == own_id:  # A process that the function has forked may return too.
            json.dump(tried, exchange)


if __name__ == "__main__":
    _main()
    os._exit(0)
