"""Notes the files that a function reads, in its trial and on the nodes (journal 3882).

An earlier result is kept only while the files of the function's identity are unchanged, so on a
node it must read no others. This module is pickled by value, so it imports nothing of Gridshift.
"""

from __future__ import annotations

import contextlib
import fcntl
import inspect
import linecache
import os
import sys
from collections.abc import Callable, Collection
from pathlib import Path
from types import FrameType
from typing import Any

_SYSTEM_FOLDERS = ("/dev/fd", "/etc", "/proc", "/sys")
_INSTALLED_FOLDERS = {".config", "__pycache__", "dist-packages", "site-packages", "zoneinfo"}
_COMPILED_READERS = ("h5py", "netCDF4", "pyarrow.parquet")
"""The common packages that open files without telling Python."""
_MAX_WATCHED_CALLS = 32
"""Of each function. Looking for open files at every call would slow a compiler such as numba."""


class UnlistedFileError(Exception):
    """The function has read a file of whose changes a later job would not know."""


class OpenedFiles:
    """Notes the files that Python opens, and those that compiled code has open at a call.

    Tracing calls slows Python, so it begins only once a package that may need it is imported.
    """

    def __init__(self, unfamiliar_packages: Collection[str]) -> None:
        self._unreported, self._written = set[str](), set[str]()
        self._free_descriptor, self._calls_left = -1, dict[tuple[str, int], float]()
        self._readers = (*_COMPILED_READERS, *unfamiliar_packages)
        sys.addaudithook(self._on_event)
        if any(name in sys.modules for name in self._readers):
            sys.settrace(self._on_call)

    def take_read(self) -> list[str]:
        """The files that were only read since the last call, apart from installed ones."""
        paths, self._unreported = self._unreported - self._written, set()
        if not (paths := {path for path in paths if _is_data(Path(path))}):
            return []
        # Python reads code to show the line of a warning, and to import what it has not compiled.
        code = [entry[-1] for entry in linecache.cache.values()]
        code += [inspect.getattr_static(own, "__file__", None) for own in [*sys.modules.values()]]
        return sorted(paths - {os.path.abspath(path) for path in code if isinstance(path, str)})

    def _note(self, path: str, flags: int) -> None:
        (self._written if flags & os.O_ACCMODE else self._unreported).add(os.path.abspath(path))

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("open", "sqlite3.connect"):
            if isinstance(arguments[0], str | bytes | os.PathLike):
                self._note(os.fsdecode(arguments[0]), arguments[2] if event == "open" else 0)
        elif event == "import" and f"{arguments[0]}.".startswith(
            tuple(f"{name}." for name in self._readers)
        ):
            sys.settrace(self._on_call)

    def _on_call(self, frame: FrameType, *_: Any) -> None:
        place = frame.f_code.co_filename, frame.f_code.co_firstlineno
        if (left := self._calls_left.get(place)) == 0:
            return
        if left is None:
            is_reader = str(frame.f_globals.get("__name__")).startswith(_COMPILED_READERS)
            left = float("inf") if is_reader else _MAX_WATCHED_CALLS
        self._calls_left[place] = left - 1
        with contextlib.suppress(OSError):
            os.close(free := os.dup(1))
            for descriptor in (
                range(self._free_descriptor, free) if self._free_descriptor > 0 else ()
            ):
                with contextlib.suppress(OSError):
                    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
                    self._note(os.readlink(f"/proc/self/fd/{descriptor}"), flags)
            self._free_descriptor = free


def _is_data(path: Path) -> bool:
    of_python = (os.path.dirname(os.__file__), sys.executable, os.path.join(sys.prefix, "share"))
    return (
        _INSTALLED_FOLDERS.isdisjoint(path.parts)
        and not any(map(path.is_relative_to, (*_SYSTEM_FOLDERS, *of_python)))
        and os.path.isfile(path)
    )


def watch(unfamiliar_packages: Collection[str]) -> OpenedFiles:
    """The one watch of this process, which may unpickle its function many times."""
    if "gridshift_opened_files" not in vars(sys):  # An audit hook cannot be removed.
        vars(sys)["gridshift_opened_files"] = OpenedFiles(unfamiliar_packages)
    opened: OpenedFiles = vars(sys)["gridshift_opened_files"]
    return opened


def reading_only(
    *arguments: Any, adapter: Callable[..., Any], opened: OpenedFiles, listed: Collection[str]
) -> Any:
    """Calls `adapter`, and raises if it has read other files than the `listed` ones or folders."""
    results = adapter(*arguments)
    if unlisted := [path for path in opened.take_read() if path not in listed]:
        places = [os.path.realpath(place) for place in listed]
        for path in unlisted:
            inside = map(Path(os.path.realpath(path)).is_relative_to, places)
            if not (any(inside) or any(map(Path(path).is_relative_to, listed))):
                raise UnlistedFileError(
                    f"it reads {path}, and a later job with the same version would not notice a "
                    "change of that file. List it, or its folder, in "
                    "gridshift.function(func, files=[PATH, ...])."
                )
    return results
