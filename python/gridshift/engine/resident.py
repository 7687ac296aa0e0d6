"""Engines that stay up between calls, so that a question starts no process (journal 1520).

An engine serves one call at a time, and belongs to that call meanwhile. So a thread never waits for
another, and an interrupt simply ends its engine. One is used again only by the process that started
it, and only if a new one would start in the same surroundings.
"""

from __future__ import annotations

import array
import atexit
import contextlib
import io
import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import psutil

from gridshift import stores
from gridshift.engine import command
from gridshift.engine.command import Command, Report
from gridshift.engine.forks import close_in_forks, no_fork
from gridshift.errors import Failure, GridshiftError, RequestRefused
from gridshift.threads import in_thread

_QUERIES = (
    "describe",
    "find-gaps",
    "plan",
    "reductions",
    "schema",
    "store-options",
    "start-imports",
)
"""The commands that change nothing, and so may be ended or repeated at any moment."""
_MAX_IDLE_ENGINES = 4
_MAX_IDLE_BYTES = 256 << 20
"""An engine that holds more memory after a call is ended."""
_MAX_FREEING_S = 0.5
_MAX_LOG_BYTES = 2000
_ALLOCATOR = ":".join(
    f"glibc.malloc.{setting}"
    for setting in (f"mmap_threshold={32 << 20}", f"trim_threshold={_MAX_IDLE_BYTES}", "hugetlb=1")
)
"""Freed memory stays with the engine, since faulting it in again takes longer than most work.
Large allocations get transparent huge pages."""


class EngineEnded(GridshiftError):
    """An engine has crashed or was killed before its answer was complete."""


class _Surroundings(NamedTuple):
    """All that a new process would inherit, and that may change what it answers."""

    pid: int
    binary: str
    environment: dict[str, str]
    folder: tuple[int, int] | None
    account: tuple[int, int, list[int]]
    cores: set[int]
    memory_limit: tuple[int, int]

    @classmethod
    def of(cls, arguments: Sequence[str]) -> _Surroundings:
        command.check_are_local(arguments)
        binary, folder = command.binary(), None
        import resource  # Only Unix has it, and so does any machine that has the binary.

        with contextlib.suppress(OSError):
            found = os.stat(os.curdir)
            folder = found.st_dev, found.st_ino
        return cls(
            os.getpid(),
            binary,
            stores.environment(arguments) or dict(os.environ),
            folder,
            (os.geteuid(), os.getegid(), os.getgroups()),
            os.sched_getaffinity(0),
            resource.getrlimit(resource.RLIMIT_DATA),
        )


class _Receiver(io.RawIOBase):
    """Reads a socket, and keeps the further streams that the engine passes over it."""

    def __init__(self, source: socket.socket) -> None:
        self._source = source
        self.streams: list[io.BufferedReader] = []

    def readable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._source.fileno()

    def readinto(self, buffer: Any) -> int:
        room = socket.CMSG_SPACE(array.array("i").itemsize)
        length, passed, _, _ = self._source.recvmsg_into([buffer], room, socket.MSG_CMSG_CLOEXEC)
        for _, _, descriptors in passed:
            self.streams += [os.fdopen(own, "rb") for own in array.array("i", descriptors)]
        return length

    def close_streams(self) -> None:
        while self.streams:
            self.streams.pop().close()


class ResidentEngine:
    """One `gridshift serve`. It ends when its socket closes, as that does however Python ends."""

    def __init__(self, surroundings: _Surroundings) -> None:
        self.surroundings = surroundings
        self._log = tempfile.TemporaryFile("a+b")  # noqa: SIM115
        with no_fork:
            self._socket, theirs = socket.socketpair()
            with theirs:
                for end in (self._socket, theirs):
                    end.setblocking(True)  # Whatever `socket.setdefaulttimeout` has said.
                self._receiver = _Receiver(self._socket)
                self._output = io.BufferedReader(self._receiver)
                close_in_forks(self._output)
                self._process = subprocess.Popen(
                    [surroundings.binary, "serve", "--json"],
                    env={"GLIBC_TUNABLES": _ALLOCATOR} | surroundings.environment,
                    stdin=theirs.fileno(),
                    stdout=theirs.fileno(),
                    stderr=self._log,
                    start_new_session=True,  # Only Python gets Ctrl-C.
                )

    def ask(self, arguments: Sequence[str], attachments: Sequence[bytes] = ()) -> Report:
        """Starts a command, and returns the first line that it prints."""
        encoded = [os.fsencode(argument) for argument in [*arguments, "--json"]]
        lengths = " ".join(str(len(argument)) for argument in encoded)
        if attachments:
            lengths += ";" + " ".join(str(len(chunk)) for chunk in attachments)
        self._log.truncate(0)
        with contextlib.suppress(ConnectionError):  # Reading says how the engine has ended.
            for part in (b"".join([f"{lengths}\n".encode(), *encoded]), *attachments):
                self._socket.sendall(part, socket.MSG_NOSIGNAL)
        return self.next_report()

    def next_report(self) -> Report:
        """The next line that the command prints. Raises if the command has failed."""
        line = b""
        with contextlib.suppress(ConnectionError):
            line = self._output.readline()
        if not line.endswith(b"\n"):
            raise self._ended()
        report: Report = json.loads(line)
        if failure := Failure.from_report(report):
            raise (RequestRefused if report["state"] == "refused" else GridshiftError).of(failure)
        return report

    def read_into(self, buffers: Sequence[Sequence[Any]]) -> None:
        """Fills the `buffers` of each of the command's streams, on a thread for each stream."""
        streams: list[io.BufferedIOBase] = [self._output, *self._receiver.streams]
        filled = []
        if len(streams) != max(len(buffers), 1):
            raise EngineEnded("this process has no descriptor left for a stream")

        def fill(number: int) -> None:
            with contextlib.suppress(OSError, ValueError):  # An interrupt closes the stream.
                if all(streams[number].readinto(own) == len(own) for own in buffers[number]):
                    filled.append(number)

        threads = []
        for number in reversed(range(len(buffers))):
            if thread := number and in_thread(fill, number):
                threads.append(thread)
            else:
                fill(number)
        for thread in threads:
            thread.join()
        self._receiver.close_streams()
        if len(filled) != len(buffers):
            raise EngineEnded("its result is cut short")

    def _ended(self) -> EngineEnded:
        status = self._process.wait()
        self._log.seek(0)
        log = self._log.read()[-_MAX_LOG_BYTES:].decode(errors="replace")
        return EngineEnded(log.strip() or f"the engine ended with {status}")

    def is_worth_keeping(self) -> bool:
        """An engine frees a result just after sending it. That is waited for only if it has a fork
        server, whose imports the next function would have to repeat."""
        deadline = time.monotonic() + _MAX_FREEING_S
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(self._process.pid)
            while self._process.poll() is None:
                if process.memory_info().rss <= _MAX_IDLE_BYTES:
                    return True
                if time.monotonic() > deadline or not process.children():
                    break
                time.sleep(_MAX_FREEING_S / 50)
        return False

    def close(self, waits: bool = True) -> None:
        """Ends the engine, unless it is the parent's of this fork."""
        is_running = self._process.poll() is None and self.surroundings.pid == os.getpid()
        if is_running:
            self._process.kill()
        self._receiver.close_streams()
        for own in (self._output, self._socket, self._log):
            own.close()
        if is_running and (waits or not in_thread(self._process.wait)):
            # A process that waits for a dead file server cannot end.
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(timeout=1)


_idle: list[ResidentEngine] = []
"""Only single operations touch this, so it needs no lock that an interrupt or a fork could keep."""


def _take_idle(surroundings: _Surroundings | None) -> ResidentEngine | None:
    """An idle engine with these `surroundings`. Ends the others that it comes upon."""
    with contextlib.suppress(IndexError):
        while (engine := _idle.pop()).surroundings != surroundings:
            engine.close()
        return engine
    return None


atexit.register(_take_idle, None)


@contextlib.contextmanager
def asking(
    arguments: Sequence[str], plan: str | None, attachments: Sequence[bytes] = ()
) -> Iterator[tuple[ResidentEngine, Report]]:
    """An engine that runs a command, and its first line. The caller must read all that follows."""
    surroundings, report, is_kept = _Surroundings.of(arguments), None, False
    arguments = [*arguments, *([] if plan is None else [f"--plan-json={plan}"])]
    engine = _take_idle(surroundings)
    try:
        if engine:
            try:
                report = engine.ask(arguments, attachments)
            except EngineEnded:  # It may have been killed while it was idle.
                engine.close()
        if engine is None or report is None:
            engine = ResidentEngine(surroundings)
            report = engine.ask(arguments, attachments)
        yield engine, report
        if is_kept := len(_idle) < _MAX_IDLE_ENGINES and engine.is_worth_keeping():
            _idle.append(engine)
        else:
            # The kernel takes a tenth of a second to free each gigabyte.
            engine.close(waits=False)
            engine = None
    finally:
        if engine and not is_kept:
            engine.close()


def call(*arguments: str, plan: str | None = None) -> Report:
    """Runs a command to its end, and returns what it reports."""
    if arguments[0] not in _QUERIES:
        return Command(arguments, plan).report()
    with asking(arguments, plan) as (_, report):
        return report
