"""Reading a file of credentials that another program may be replacing just now.

A file that has just lost settings counts as half written, and its last whole text is used.
The engine does the same: see `crates/storage/src/remote/credentials/files.rs`.
"""

from __future__ import annotations

import contextlib
import json
import time
from collections.abc import Callable
from pathlib import Path

_MAX_WRITING_TIME_S = 10
"""After this time a file that has lost settings, or is gone, is meant to be so."""

_whole_texts: dict[Path, str] = {}
_partial_since: dict[Path, float] = {}


def read_json(path: Path) -> str:
    """The text of a JSON file. It is empty if the file cannot be read."""
    return _read(path.absolute(), _is_json)


def read_ini(path: Path) -> str:
    """Like `read_json`, for one of AWS's shared files."""
    return _read(path.absolute(), lambda text: sum("=" in line for line in text.split("\n")[:-1]))


def _read(path: Path, count_settings: Callable[[str], int]) -> str:
    text, whole = "", _whole_texts.get(path, "")
    with contextlib.suppress(OSError):  # A comment may be in any encoding.
        text = path.read_text("utf-8-sig", "replace")
    if count_settings(text) < count_settings(whole):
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
