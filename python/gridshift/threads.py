"""Work that goes to another thread only to save time, and that the caller can also do itself."""

from __future__ import annotations

import threading
from collections.abc import Callable


def in_thread(work: Callable[..., object], *arguments: object) -> threading.Thread | None:
    """Starts `work` in a daemon thread. None if no thread can start, as while Python is ending."""
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    try:
        thread.start()
    except RuntimeError:
        return None
    return thread
