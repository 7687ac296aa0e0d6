"""Keeps the pipes to the engine's processes out of forks of this one (journal 412).

Such a process ends when its stdin closes, which needs every copy of the pipe to be closed. A worker
of a `multiprocessing.Pool` would otherwise hold one for as long as it lives.
"""

from __future__ import annotations

import os
import threading
import weakref
from typing import IO, Any

no_fork = threading.RLock()
"""Forks wait while this is held. Hold it from making a pipe until `close_in_forks`."""

_pipes: weakref.WeakSet[IO[Any]] = weakref.WeakSet()


def close_in_forks(pipe: IO[Any]) -> None:
    """From now on, no fork of this process keeps `pipe` open."""
    with no_fork:
        _pipes.add(pipe)


def _close_pipes() -> None:
    # The descriptors stay valid, since their file objects may yet close them.
    with open(os.devnull, "wb") as nothing:
        for pipe in _pipes:
            if not pipe.closed:
                os.dup2(nothing.fileno(), pipe.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):  # Windows has no forks.
    os.register_at_fork(
        before=no_fork.acquire, after_in_parent=no_fork.release, after_in_child=no_fork.release
    )
    os.register_at_fork(after_in_child=_close_pipes)
