"""Notes what a function reads, in its trial and on the nodes (journals 3882 and 4021).

An earlier result is kept only while the files of the function's identity are unchanged, so on a
node it must read no others. This module is pickled by value, so it imports nothing of Gridshift.
"""

from __future__ import annotations

import contextlib
import functools
import glob
import inspect
import linecache
import os
import sys
import threading
import traceback
from collections.abc import Callable, Collection
from pathlib import Path
from types import FrameType
from typing import Any

LISTING = "the listing of "
"""Before a pattern of `glob`, it stands for the names that match, and not for their contents."""
TIME = "the time of "
"""Before a path, it stands for the time at which that was last changed."""
_PATH_MODULES = ("genericpath", "pathlib", "posixpath")
_TESTS_WITH_TIMES = ("getctime", "getmtime", "stat")
_SYSTEM_FOLDERS = ("/dev/fd", "/etc", "/proc", "/sys")
_INSTALLED_FOLDERS = {"__pycache__", "dist-packages", "site-packages", "zoneinfo"}
_COMPILED_READERS = ("h5py", "netCDF4", "pyarrow.parquet")
"""The common packages that open files without telling Python."""
_MAX_WATCHED_CALLS = 32
"""Of each function. Looking for open files at every call would slow a compiler such as numba."""
_NEARBY_DESCRIPTORS = 8
"""How far around the lowest free descriptor to look in a common reader. While other threads open
and close their own, a file need not get the lowest."""
_MONITORING_TOOL_ID = 3
"""One of the ids that `sys.monitoring` keeps for no debugger or profiler. A child uses 4."""
_PATHLIB_EVENTS = ("pathlib.Path.glob", "pathlib.Path.rglob", "pathlib.Path.walk")
_PROGRAM_EVENTS = ("os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen")
_LISTING_EVENTS = ("glob.glob/2", "os.listdir", "os.scandir", *_PATHLIB_EVENTS)
_CONNECT_EVENTS = ("socket.connect", "sqlite3.connect")
_EVENTS = frozenset(
    ("import", "open", "os.mkdir", *_CONNECT_EVENTS, *_LISTING_EVENTS, *_PROGRAM_EVENTS)
)
_LOOK_AT_THE_MACHINE = (
    *(
        "ctypes.util",
        "gridshift.udf.packages",
        "importlib",
        "joblib.externals.loky.backend.context",
    ),
    *("pkgutil", "platform", "uuid"),
)
"""The modules that list folders and start programs only to find code or describe the machine."""


class UnlistedFileError(Exception):
    """The function has read something of whose changes a later job would not know."""


class OpenedFiles:
    """Notes the files that Python opens, tests or lists, and those that compiled code has open.

    Before Python 3.12, watching calls slows all code. So it begins only once a package that may
    need it is imported.
    """

    def __init__(self, unfamiliar_packages: Collection[str]) -> None:
        import fcntl  # Windows lacks it, and runs no function.

        self._fcntl = fcntl
        self.unwatched: str | None = None
        """What the process has done whose reads cannot be seen."""
        self._unreported, self._ignored = set[str](), set[str]()
        self._absent, self._patterns, self._updatable = set[str](), set[str](), set[str]()
        self._timed = set[str]()
        self._free_descriptor, self._calls_left = -1, dict[tuple[str, int], float]()
        self._readers = (*_COMPILED_READERS, *unfamiliar_packages)
        sys.addaudithook(self._on_event)
        self._watch_tests("stat")
        self._watch_tests("access")
        if any(name in sys.modules for name in self._readers):
            self._watch_calls()

    def take_read(self) -> list[str]:
        """The files and the listings that were read since the last call.

        What is installed is left out, and so is what the process itself has written.
        """
        opened, absent, patterns = self._unreported, self._absent, self._patterns
        self._unreported, self._absent, self._patterns = set(), set(), set()
        timed, self._timed = self._timed, set()
        paths = {path for path in opened.copy() if self._is_data(path) and os.path.isfile(path)}
        if paths:
            # Python reads code to show the line of a warning, and to import what is not compiled.
            modules = [*sys.modules.values()]
            code = [entry[-1] for entry in linecache.cache.values()]
            code += [inspect.getattr_static(module, "__file__", None) for module in modules]
            paths -= {os.path.abspath(path) for path in code if isinstance(path, str)}
        listings = [LISTING + pattern for pattern in patterns.copy() if self._is_data(pattern)]
        times = [TIME + path for path in timed.copy() if self._is_data(path)]
        return sorted({*paths, *filter(self._is_data, absent.copy()), *listings, *times})

    def _watch_tests(self, name: str) -> None:
        """Wraps the function `name` of `os`, which tests a file and raises no event."""
        original = getattr(os, name)

        @functools.wraps(original)
        def watched(path: Any, *arguments: Any, **options: Any) -> Any:
            if options.get("dir_fd") is None:
                self._note_tested(path, name, sys._getframe(1))
            return original(path, *arguments, **options)

        for module in (os, sys.modules[os.name]):
            setattr(module, name, watched)
        abilities = os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks
        for functions in (*abilities, os.supports_effective_ids):
            functions.update([watched] if original in functions else [])

    def _note_tested(self, argument: Any, test: str, caller: FrameType) -> None:
        """A file that the user's own code or a less common package tests counts as read."""
        while (module := str(caller.f_globals.get("__name__"))).startswith(_PATH_MODULES):
            test, caller = caller.f_code.co_name, caller.f_back or sys._getframe()
        package = module.partition(".")[0]
        # A module that was pickled by value is not in `sys.modules`.
        is_users = package in ("__main__", *self._readers) or package not in sys.modules
        if package == "gridshift" or package in _COMPILED_READERS or not is_users:
            return
        if (path := _path_of(argument)) and not _is_looking_at_the_machine():
            if not os.path.exists(path):
                self._absent.add(path)
            elif not os.path.isdir(path):
                (self._timed if test in _TESTS_WITH_TIMES else self._unreported).add(path)

    def _is_data(self, name: str) -> bool:
        path, shared = Path(name), os.path.join(sys.prefix, "share")
        installed = (*_SYSTEM_FOLDERS, os.path.dirname(os.__file__), sys.executable, shared)
        return (
            _INSTALLED_FOLDERS.isdisjoint(path.parts)
            and not any(map(path.is_relative_to, installed))
            and self._ignored.isdisjoint(map(str, (path, *path.parents)))
        )

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS:  # Others are frequent: each look at a frame's code is one.
            return
        if event == "open" and (path := _path_of(arguments[0])):
            self._note_opened(path, arguments[2])
        elif event == "sqlite3.connect" and (path := _path_of(arguments[0])):
            self._unreported.add(path)
            self._updatable.add(path)
        elif event == "os.mkdir" and (path := _path_of(arguments[0])) and not os.path.exists(path):
            self._ignored.add(path)
        elif event in _LISTING_EVENTS:
            if (pattern := _pattern_of(event, arguments)) and not _is_looking_at_the_machine():
                self._patterns.add(pattern)
        elif event == "socket.connect":
            self._note_unwatched("uses the network")
        # multiprocessing and joblib start workers without an event, from modules with such names.
        elif event in _PROGRAM_EVENTS or (event == "import" and ".popen_" in arguments[0]):
            self._note_unwatched("starts another process")
        elif event == "import" and f"{arguments[0]}.".startswith(
            tuple(f"{name}." for name in self._readers)
        ):
            self._watch_calls()

    def _note_opened(self, path: str, flags: int) -> None:
        if flags & (os.O_WRONLY | os.O_CREAT | os.O_TRUNC):
            self._ignored.add(path)
        elif "/.config/" in path and _is_looking_at_the_machine():
            self._ignored.add(path)  # The settings of a package, which may differ between nodes.
        elif os.path.exists(path):
            self._unreported.add(path)
            if flags & os.O_RDWR:  # As `numpy.memmap` does by default.
                self._updatable.add(path)
        # Libraries look for their hidden settings, and Python for the lines of "<string>".
        elif not os.path.basename(path).startswith((".", "<")) and not _is_looking_at_the_machine():
            self._absent.add(path)

    def _note_unwatched(self, action: str) -> None:
        if not _is_looking_at_the_machine():
            self.unwatched = action

    def _watch_calls(self) -> None:
        monitoring = getattr(sys, "monitoring", None)
        if monitoring is None:
            sys.settrace(self._on_traced_call)
            threading.settrace(self._on_traced_call)
        elif monitoring.get_tool(_MONITORING_TOOL_ID) is None:

            def on_call(*_: Any) -> Any:
                return None if self._on_call(sys._getframe(1)) else monitoring.DISABLE

            events = monitoring.events.PY_START, monitoring.events.PY_RESUME
            monitoring.use_tool_id(_MONITORING_TOOL_ID, "gridshift files")
            for event in events:
                monitoring.register_callback(_MONITORING_TOOL_ID, event, on_call)
            monitoring.set_events(_MONITORING_TOOL_ID, sum(events))

    def _on_traced_call(self, frame: FrameType, *_: Any) -> None:
        code = frame.f_code
        if self._calls_left.get((code.co_filename, code.co_firstlineno)) != 0:
            self._on_call(frame)

    def _on_call(self, frame: FrameType) -> bool:
        """Notes new descriptors, and returns whether to watch further calls of this function."""
        place = frame.f_code.co_filename, frame.f_code.co_firstlineno
        if (left := self._calls_left.get(place)) is None:
            is_reader = str(frame.f_globals.get("__name__")).startswith(_COMPILED_READERS)
            left = float("inf") if is_reader else _MAX_WATCHED_CALLS
        self._calls_left[place] = left - 1
        with contextlib.suppress(OSError):
            os.close(free := os.dup(1))
            first = self._free_descriptor if self._free_descriptor > 0 else free
            margin = _NEARBY_DESCRIPTORS if left > _MAX_WATCHED_CALLS else 0
            for descriptor in range(max(0, min(first, free) - margin), free + margin):
                with contextlib.suppress(OSError):
                    is_writable = self._fcntl.fcntl(descriptor, self._fcntl.F_GETFL) & os.O_ACCMODE
                    path = os.readlink(f"/proc/self/fd/{descriptor}")
                    if not is_writable:
                        self._unreported.add(path)
                    elif path not in self._updatable:
                        self._ignored.add(path)
            self._free_descriptor = free
        return left > 1


def _path_of(argument: Any) -> str | None:
    """None for a descriptor."""
    is_path = isinstance(argument, str | bytes | os.PathLike)
    return os.path.abspath(os.fsdecode(argument)) if is_path else None


def _pattern_of(event: str, arguments: tuple[Any, ...]) -> str | None:
    """The pattern that matches what `event` lists. None if the event of a glob has told that."""
    if event == "glob.glob/2":
        folder, pattern = arguments[2] or ".", os.fsdecode(arguments[0])
    elif event == "pathlib.Path.walk":
        folder, pattern = arguments[0], "**"
    elif event in _PATHLIB_EVENTS:
        folder, pattern = arguments[0], "**/" * event.endswith("rglob") + str(arguments[1])
    else:
        caller, folder, pattern = sys._getframe(2), arguments[0] or ".", "*"
        module = str(caller.f_globals.get("__name__"))
        if module == "glob" or (module, caller.f_code.co_name) == ("pathlib", "_scandir"):
            return None
    path = _path_of(folder)
    return path and os.path.normpath(os.path.join(glob.escape(path), pattern))


def _is_looking_at_the_machine() -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    callers = (f"{frame.f_globals.get('__name__')}." for frame in frames)
    prefixes = tuple(f"{module}." for module in _LOOK_AT_THE_MACHINE)
    return any(caller.startswith(prefixes) for caller in callers)


def watch(unfamiliar_packages: Collection[str]) -> OpenedFiles:
    """The one watch of this process, which may unpickle its function many times."""
    if "gridshift_opened_files" not in vars(sys):  # An audit hook cannot be removed.
        vars(sys)["gridshift_opened_files"] = OpenedFiles(unfamiliar_packages)
    opened: OpenedFiles = vars(sys)["gridshift_opened_files"]
    return opened


def reading_only(
    *arguments: Any,
    adapter: Callable[..., Any],
    opened: OpenedFiles,
    listed: Collection[str],
    reads_elsewhere: bool,
) -> Any:
    """Calls `adapter`, and raises if it has read more than the `listed` files or folders."""
    results = adapter(*arguments)
    if opened.unwatched and not reads_elsewhere:
        raise UnlistedFileError(
            f"it {opened.unwatched}, and a later job with the same version would not notice a "
            "change of what is read there. If you change the version whenever that changes, say so "
            "with gridshift.function(func, reads_elsewhere=True)."
        )
    if unlisted := [read for read in opened.take_read() if read not in listed]:
        given = [place for place in listed if not place.startswith((LISTING, TIME))]
        places = {*given, *map(os.path.realpath, given), *map(glob.escape, given)}
        for read in unlisted:
            path = read.removeprefix(LISTING).removeprefix(TIME)
            spellings = Path(path), Path(os.path.realpath(path))
            if not any(own.is_relative_to(place) for own in spellings for place in places):
                what = "it, or its folder," if os.path.isfile(path) else "its folder"
                raise UnlistedFileError(
                    f"it reads {read}, and a later job with the same version would not notice a "
                    f"change there. List {what} in gridshift.function(func, files=[PATH, ...])."
                )
    return results
