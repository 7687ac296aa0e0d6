"""Runs the `gridshift` binary, which validates, plans and does everything."""

from __future__ import annotations

import contextlib
import json
import math
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from gridshift import stores
from gridshift.engine.forks import close_in_forks, no_fork
from gridshift.errors import Failure, GridshiftError, RequestRefused

Report = dict[str, Any]
"""What a command prints with `--json`."""

REFUSED = 2
"""The exit status of a command that was refused, with nothing written."""
_MAX_LOG_LINES = 20


def find_binary() -> str | None:
    """The engine that was installed with this package, in preference to any on the PATH."""
    folders = [
        os.path.dirname(sys.executable),
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", sysconfig.get_preferred_scheme("user")),
    ]
    found = (shutil.which("gridshift", path=folder) for folder in [*folders, None])
    return next(filter(None, found), None)


def binary() -> str:
    """Like `find_binary`, but says what to do if there is none."""
    if found := find_binary():
        return found
    raise GridshiftError(
        f"the gridshift command is neither beside {sys.executable} nor on the PATH\n"
        "  The engine runs on Linux, where pip installs it with the package. From any other "
        "machine, use a cluster: gridshift.connect(url, token=...).source(path)."
    )


def flags(options: Mapping[str, object]) -> list[str]:
    """Keyword arguments as options. A list repeats its option, True is a flag, None is left out."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
        for name, values in options.items()
        for value in (values if isinstance(values, list | tuple) else [values])
        if value is not None and value is not False
    ]


def check_are_local(arguments: Sequence[str]) -> None:
    """Refuses a command that would look on this machine for a path of a remote cluster."""
    for argument in arguments:
        if remote := stores.remote_of(argument):
            raise RequestRefused(f"`{arguments[0]}` cannot be run on {remote} yet")


@contextlib.contextmanager
def _inherited_files(text: str | None) -> Iterator[list[int]]:
    """The descriptor of a file that holds `text`, if any. It has no name, so it cannot be left."""
    if text is None:
        yield []
        return
    with tempfile.TemporaryFile() as file:
        file.write(text.encode())
        file.seek(0)
        yield [file.fileno()]


class _Latch:
    """An event that is set once. Unlike `threading.Event`, it still works after a KeyboardInterrupt
    in `wait`, which can leave that one's lock held (journal 945)."""

    def __init__(self) -> None:
        self._is_set, self._held_until_set = False, threading.Lock()
        self._held_until_set.acquire()

    def set(self) -> None:
        if not self._is_set:
            self._is_set = True
            self._held_until_set.release()

    def wait(self, within_s: float | None = None) -> bool:
        deadline = time.monotonic() + (math.inf if within_s is None else within_s)
        while not self._is_set and (left_s := deadline - time.monotonic()) > 0:
            # Another waiter may be interrupted while it has the lock, so no wait is long.
            if self._held_until_set.acquire(timeout=min(left_s, 1)):
                self._held_until_set.release()
        return self._is_set


class Command:
    """A running command: its latest progress now, and its report at the end.

    Its stdin is a pipe that nothing is written to. The kernel closes that pipe however Python
    ends, which is how `--exit-with-stdin` leaves no process behind.
    """

    def __init__(self, arguments: Sequence[str], plan: str | None = None) -> None:
        """Starts the command. `plan` is the JSON of a logical plan, for `run` and `plan`."""
        check_are_local(arguments)
        program = binary()
        self.progress: Report | None = None
        self._log: deque[str] = deque(maxlen=_MAX_LOG_LINES)
        self._stdout = ""
        self._has_output = _Latch()
        self._ended = _Latch()
        # A file, since a long report would fill a pipe while the thread is reading stderr.
        self._stdout_file = tempfile.TemporaryFile("w+", encoding="utf-8")  # noqa: SIM115
        with _inherited_files(plan) as descriptors, no_fork:
            plan_flags = [f"--plan=/dev/fd/{descriptor}" for descriptor in descriptors]
            self._process = subprocess.Popen(
                [program, *arguments, *plan_flags, "--json"],
                pass_fds=descriptors,
                env=stores.environment(arguments),
                stdin=subprocess.PIPE,
                stdout=self._stdout_file,
                stderr=subprocess.PIPE,
                encoding="utf-8",
                errors="replace",
                # Only Python gets Ctrl-C, because it knows which job was being waited for.
                start_new_session=True,
            )
            assert self._process.stdin is not None
            close_in_forks(self._process.stdin)
        threading.Thread(target=self._follow, name="gridshift", daemon=True).start()

    def wait_for_progress(self) -> None:
        """Returns at the first line of progress, or at the end if there is none."""
        self._has_output.wait()

    def ended(self, within_s: float | None = 0) -> bool:
        """Whether the command has ended, after waiting up to `within_s` seconds for that."""
        return self._ended.wait(within_s)

    def close_stdin(self) -> None:
        """Closes stdin, after a line that tells this from the death of this process."""
        assert self._process.stdin is not None
        with contextlib.suppress(OSError, ValueError):  # It has ended, or was closed before.
            os.write(self._process.stdin.fileno(), b"\n")
        self._process.stdin.close()

    def report(self) -> Report:
        """Waits for the end. A failed job is reported, but a failed command raises."""
        self.ended(within_s=None)
        status = self._process.returncode
        try:
            report: Report = json.loads(self._stdout)
        except json.JSONDecodeError:
            report = {"error": "".join(self._log).strip() or f"the engine ended with {status}"}
        if "id" not in report and (failure := Failure.from_report(report)):
            raise (RequestRefused if status == REFUSED else GridshiftError).of(failure)
        return report

    def _follow(self) -> None:
        with self._process, self._stdout_file:
            for line in self._process.stderr or ():
                self._on_stderr_line(line)
            self._process.wait()
            self._stdout_file.seek(0)
            self._stdout = self._stdout_file.read()
        self._ended.set()
        self._has_output.set()

    def _on_stderr_line(self, line: str) -> None:
        with contextlib.suppress(json.JSONDecodeError):
            if isinstance(message := json.loads(line), dict) and "state" in message:
                self.progress = message
                self._has_output.set()
                return
        self._log.append(line)
