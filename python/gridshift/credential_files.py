"""Reading a file of credentials that another program may be replacing just now.

A file that has just ceased to be JSON counts as half written, and its last whole text is used.
The engine does the same: see `crates/storage/src/remote/credentials/files.rs`.
"""

from __future__ import annotations

import contextlib
import json
import time
from pathlib import Path

_MAX_WRITING_TIME_S = 10
"""After this time a file that is no JSON, or is gone, is meant to be so."""

_whole_texts: dict[Path, str] = {}
_partial_since: dict[Path, float] = {}


def read_json(path: Path) -> str:
    """The text of a JSON file. It is empty if the file cannot be read."""
    path = path.absolute()
    text, whole = "", _whole_texts.get(path, "")
    with contextlib.suppress(OSError):
        text = path.read_text("utf-8-sig", "replace")
    if not _is_json(text) and _is_json(whole):
        since = min(_partial_since.setdefault(path, time.time()), _changed_at(path))
        if time.time() < since + _MAX_WRITING_TIME_S:
            return whole
    _whole_texts[path] = text
    _partial_since.pop(path, None)
    return text


def _is_json(text: str) -> bool:
    try:
        json.loads(text)
    except ValueError:
        return False
    return True


def _changed_at(path: Path) -> float:
    """The time of a file that is gone is that of the nearest folder above it."""
    for existing in (path, *path.parents):
        with contextlib.suppress(OSError):
            return existing.stat().st_mtime
    return 0
