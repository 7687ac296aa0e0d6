"""A worker plugin that supervises one node, for exactly as long as the worker lives."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import socket
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from distributed import Worker, WorkerPlugin
from distributed.comm.addressing import get_address_host

from gridshift import engine
from gridshift.engine.forks import close_in_forks

# Under Dask's own logger, so that `client.get_worker_logs()` and the dashboard show the node's log.
logger = logging.getLogger("distributed.worker.gridshift")

NAME = "gridshift"

# The rest of a worker's memory limit is left to the worker itself, and to an idle node.
_MEMORY_SHARE = 0.7
_MAX_BACKOFF_S = 30
SHUTDOWN_TIMEOUT_S = 25
"""A node that is told to leave ends by itself within this time, unless it is paused."""
_MAX_LOG_LINE_BYTES = 2**24
_ERROR_PREFIX = "error: "


@dataclass(frozen=True)
class NodeState:
    """The state of a worker's node."""

    host: str
    pid: int | None
    """None while no node runs."""
    error: str | None
    """Why its last node ended, if one has."""


class NodePlugin(WorkerPlugin):
    """Runs `gridshift` with `arguments`, and with the worker's budgets where those name none.

    Nodes share a disk with as many others as `workers_by_host` says, or on a new host the most.
    """

    name = NAME

    def __init__(self, arguments: Sequence[str], workers_by_host: Mapping[str, int]) -> None:
        self._workers_by_host = dict(workers_by_host)
        self._arguments = list(arguments)
        self._supervisor: asyncio.Task[None] | None = None
        self._pid: int | None = None
        self._error: str | None = None

    async def setup(self, worker: Worker) -> None:
        counts = self._workers_by_host
        sharers = counts.get(socket.gethostname(), max(counts.values(), default=1))
        options = {
            name: value
            for name, value in (_options_of(worker) | {"scratch-sharers": sharers}).items()
            if f"--{name}" not in self._arguments
        }
        command = [engine.binary(), *self._arguments, *engine.flags(options), "--exit-with-stdin"]
        self._supervisor = asyncio.create_task(self._supervise(command))

    async def teardown(self, worker: Worker) -> None:
        if self._supervisor is not None:
            self._supervisor.cancel()
            await asyncio.wait([self._supervisor])

    def state(self) -> NodeState:
        return NodeState(socket.gethostname(), self._pid, self._error)

    async def _supervise(self, command: list[str]) -> None:
        pause_s = 0.1
        while True:
            started = time.monotonic()
            try:
                # A node refuses to start once `down` has withdrawn its launch.
                if await self._run_node(command) == engine.REFUSED:
                    return
            except OSError as error:
                self._error = f"cannot run {command[0]}: {error}"
            was_healthy = time.monotonic() - started > _MAX_BACKOFF_S
            pause_s = 0.2 if was_healthy else min(2 * pause_s, _MAX_BACKOFF_S)
            await asyncio.sleep(pause_s)

    async def _run_node(self, command: list[str]) -> int:
        # The kernel closes the pipe to its stdin however this worker ends, and the node leaves.
        # Its own session keeps a terminal's Ctrl-C away, which is meant for one job at most.
        node = await asyncio.create_subprocess_exec(
            *command,
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
            # Users' functions run in the worker's environment, and not in the client's.
            env={"GRIDSHIFT_PYTHON": sys.executable, **os.environ},
            start_new_session=True,
            limit=_MAX_LOG_LINE_BYTES,
        )
        assert node.stdin is not None
        if (pipe := node.stdin.get_extra_info("pipe")) is not None:
            close_in_forks(pipe)
        assert node.stderr is not None
        self._pid = node.pid
        try:
            error_lines = await _relay_log(node.stderr)
            status = await node.wait()
        finally:
            self._pid = None
            await _stop(node)
        self._error = error_lines or f"the node ended with status {status}"
        return status


def _options_of(worker: Worker) -> dict[str, object]:
    """The node options that follow from the worker's own."""
    limit = worker.memory_manager.memory_limit
    options: dict[str, object] = {
        "memory": int(limit * _MEMORY_SHARE) if limit else None,
        "threads": worker.state.nthreads,
        "scratch": f"{worker.local_directory}/gridshift",
    }
    if worker.address.startswith("inproc://"):
        return options
    if worker.contact_address:
        return options | {
            "listen": "0.0.0.0:0",
            "advertise": get_address_host(worker.contact_address),
        }
    ip = str(socket.getaddrinfo(worker.ip, 0)[0][4][0])
    return options | {"listen": f"[{ip}]:0" if ":" in ip else f"{ip}:0"}


async def _relay_log(stream: asyncio.StreamReader) -> str:
    """Passes the node's log on to the worker's, and returns the error that it ends with."""
    error_lines: list[str] = []
    async for raw in stream:
        line = raw.decode(errors="replace").rstrip()
        if line.startswith(_ERROR_PREFIX) or (error_lines and line.startswith(" ")):
            error_lines.append(line.removeprefix(_ERROR_PREFIX))
        logger.info("%s", line)
    return "\n".join(error_lines)


async def _stop(node: asyncio.subprocess.Process) -> None:
    assert node.stdin is not None
    node.stdin.close()
    try:
        await asyncio.wait_for(node.communicate(), SHUTDOWN_TIMEOUT_S)
    except TimeoutError:
        with contextlib.suppress(ProcessLookupError):
            node.kill()
        await node.wait()
