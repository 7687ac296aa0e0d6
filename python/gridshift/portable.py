"""What Linux, macOS and Windows each do in their own way. A remote client runs on all three."""

from __future__ import annotations

import ctypes
import os
from collections.abc import Callable


def cores() -> int:
    """How many cores this process may use."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def c_function(name: str, otherwise: int) -> Callable[..., int]:
    """The C library's function `name`. Where there is none, one that returns `otherwise`."""
    try:
        function: Callable[..., int] = getattr(ctypes.CDLL(None), name)
    except (AttributeError, OSError, TypeError):  # Windows has no library that None stands for.
        return lambda *_: otherwise
    return function
