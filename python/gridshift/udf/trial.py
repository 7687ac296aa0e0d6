"""Tries a function on a small sample, to learn what it returns and how much memory it starts with.

The trial has a process of its own, which runs this file. So it imports only what a node's child
will, and a crash does not end the user's session.
"""

from __future__ import annotations

import base64
import contextlib
import json
import math
import os
import pickle
import resource
import subprocess
import sys
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

_MAX_SAMPLE_ELEMENTS = 1 << 22
_MAX_MEMORY_BYTES = 8 << 30
_ENVIRONMENT = {
    **{f"{name}_NUM_THREADS": "1" for name in ("MKL", "NUMBA", "NUMEXPR", "OMP", "OPENBLAS")},
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}
"""What a node sets for its children, as far as it changes their memory."""


class Trial(NamedTuple):
    memory_bytes: int
    """The process's private memory after the call."""
    results: list[tuple[str, list[int]]] | None
    """The type and the shape of each result. None if the function raised an exception."""
    error: str


def run(pickled: str, dtypes: Sequence[str], sizes: Mapping[str, int], timeout_s: float) -> Trial:
    """Calls an adapter with arguments of these `dtypes`. Raises `SubprocessError` if it cannot."""
    sizes = dict(sizes)
    while math.prod(sizes.values()) > _MAX_SAMPLE_ELEMENTS:
        sizes[max(sizes, key=sizes.__getitem__)] //= 2
    ended = subprocess.run(
        [sys.executable, "-P", "-X", "faulthandler", __file__],
        input=json.dumps([pickled, dtypes, sizes]),
        env=os.environ | _ENVIRONMENT,
        capture_output=True,
        encoding="utf-8",
        errors="replace",
        timeout=timeout_s,
        check=True,
    )
    if not ended.stdout:
        raise subprocess.CalledProcessError(0, ended.args, stderr=ended.stderr)
    return Trial(*json.loads(ended.stdout))


def _try(pickled: str, dtypes: Sequence[str], sizes: Mapping[str, int]) -> Trial:
    import numpy as np

    adapter = pickle.loads(pickle.loads(zlib.decompress(base64.b64decode(pickled)))[-1])
    random, results, error = np.random.default_rng(0), None, ""
    sample = [random.uniform(1, 100, list(sizes.values())).astype(dtype) for dtype in dtypes]
    try:
        returned = adapter(sample, {dim: slice(0, size) for dim, size in sizes.items()})
        results = [(result.dtype.name, list(result.shape)) for result in returned]
    except Exception as raised:
        error = f"{type(raised).__name__}: {raised}"
    del sample
    # macOS has no /proc. The peak of resident memory, in bytes there, is then the best guess.
    memory_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    with contextlib.suppress(OSError):
        memory_bytes = int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()
    return Trial(memory_bytes, results, error)


if __name__ == "__main__":
    with contextlib.suppress(ValueError):  # The limit is lower already.
        resource.setrlimit(resource.RLIMIT_DATA, (_MAX_MEMORY_BYTES, _MAX_MEMORY_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    report = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    print(json.dumps(_try(*json.load(sys.stdin))), file=report, flush=True)
    os._exit(0)
