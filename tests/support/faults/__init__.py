"""Fault injection: makes files, disks, links and S3 requests slow, blocked or broken."""

import contextlib
import ctypes
import fcntl
import functools
import itertools
import os
import re
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from support.binary import BINARY
from support.watch import wait_until

AT_FDCWD, RENAME_EXCHANGE = -100, 2
# The body of a store's own error.
STORES_ERROR = b"<Error><Code>InternalError</Code></Error>"


def exchange(one: Path, other: Path):
    """Swaps two paths atomically, so that neither is ever missing."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(one), AT_FDCWD, bytes(other), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), f"cannot exchange {one} and {other}")


def pause(pid: int):
    """Sends SIGSTOP, and waits until every thread has stopped, which takes a moment."""

    def has_stopped() -> bool:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
            threads = Path(f"/proc/{pid}/task").iterdir()
            return all("T (stopped)" in (thread / "status").read_text() for thread in threads)

    os.kill(pid, signal.SIGSTOP)
    wait_until(has_stopped, "the process to stop")


class Held(contextlib.AbstractContextManager):
    """Blocks any process that opens a file, with a file lease, to stop a job at a known point."""

    def __init__(self, path: Path):
        self._descriptor = os.open(path, os.O_RDONLY)
        fcntl.fcntl(self._descriptor, fcntl.F_SETSIG, signal.SIGURG)  # Ignored, unlike SIGIO.
        fcntl.fcntl(self._descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)

    def has_reader(self) -> bool:
        return fcntl.fcntl(self._descriptor, fcntl.F_GETLEASE) != fcntl.F_WRLCK

    def wait_for_reader(self):
        wait_until(self.has_reader, "a reader to open the held file")

    def __exit__(self, *_):
        os.close(self._descriptor)


def preloading(home: Path, name: str) -> dict[str, str]:
    """The environment of a process whose C library is wrapped by `name`.c."""
    source, library = Path(__file__).with_name(f"{name}.c"), home / f"{name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library)}


class BadDisk:
    """Makes a folder `slow`, `full` or `read-only`, for processes that are given `env`.

    Its reads can also panic (`overlong-reads`), or end the process (`fatal-reads`), and
    looking for its links can hang (`hung-lookups`). `later-failing-reads` wait for `strike`.
    `hung-reads` and `hung-writes` never return. `full-once` refuses the first large write.

    Permissions would not stop root, and mounts need privileges, so this wraps the C library.
    """

    def __init__(self, home: Path, folder: Path, fault: str, bytes_per_s=20e6):
        self._witness = home / "bad_disk.struck"
        self.env = preloading(home, "bad_disk") | {
            "BAD_DISK_FOLDER": str(folder),
            "BAD_DISK_FAULT": fault,
            "BAD_DISK_BYTES_PER_S": str(bytes_per_s),
            "BAD_DISK_WITNESS": str(self._witness),
        }

    def strike(self):
        self._witness.mkdir()

    def struck(self) -> bool:
        return self._witness.exists()


class SlowStore:
    """Throttles each process that is given `env`, and counts what all of them read."""

    def __init__(self, home: Path, source: Path, bytes_per_s: float):
        self._meter = home / "slow_store.meter"
        self._meter.write_bytes(bytes(16))
        self.env = preloading(home, "slow_store") | {
            "SLOW_STORE_FOLDER": str(source / "t2m/c"),
            "SLOW_STORE_BYTES_PER_S": str(bytes_per_s),
            "SLOW_STORE_METER": str(self._meter),
        }

    def served_bytes(self) -> int:
        return int.from_bytes(self._meter.read_bytes()[:8], sys.byteorder)


class Throttle:
    """A link of so many bytes a second, shared by all the connections that it is given to."""

    def __init__(self, bytes_per_s: float):
        self.bytes_carried = 0
        self._bytes_per_s = bytes_per_s
        self._lock = threading.Lock()

    def __call__(self, data: bytes) -> None:
        with self._lock:
            self.bytes_carried += len(data)
            time.sleep(len(data) / self._bytes_per_s)


class Proxy(socketserver.ThreadingTCPServer):
    """A TCP proxy. `inspect` sees what clients send, and may delay it or return a final reply.

    `inspect_replies` sees what comes back, and may delay that.
    """

    daemon_threads = True
    block_on_close = False
    request_queue_size = 256

    def __init__(
        self,
        listen,
        target,
        inspect: Callable[[bytes], bytes | None],
        inspect_replies=lambda _: None,
    ):
        super().__init__(listen, None)
        self._inspect_replies = inspect_replies
        self._target = target
        self._inspect = inspect
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection(self._target) as server:
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(
                target=relay, args=(server, client, self._inspect_replies), daemon=True
            )
            replies.start()
            relay(client, server, self._inspect)
            replies.join()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def relay(source: socket.socket, sink: socket.socket, inspect=lambda _: None):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if reply := inspect(data):
                source.sendall(reply)
                break
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def last_reply(status: int, body=b"", missing_bytes=0) -> bytes:
    """An answer after which a `Proxy` closes the connection."""
    head = b"HTTP/1.1 %d No\r\nContent-Length: %d\r\nConnection: close\r\n\r\n"
    return head % (status, len(body) + missing_bytes) + body


class Gate(contextlib.AbstractContextManager):
    """A proxy for a store that holds back one kind of request, after letting the first few through.

    The node whose request was held first is the *sender*, and can be held for longer than the rest.
    """

    def __init__(self, server, request: bytes, letting=0):
        self._server = server
        self._request = re.compile(request, re.DOTALL | re.IGNORECASE)
        self._letting = letting
        self._senders: list[int] = []
        self.held: list[bytes] = []
        self._proxies = contextlib.ExitStack()
        self._arrivals = itertools.count()
        self._node_indices = itertools.count()
        self._decided = threading.Event()
        self._others_admitted = threading.Event()
        self._reply = None

    def node_env(self) -> dict[str, str]:
        """The environment of the next node. Each has a proxy of its own, which identifies it."""
        inspect = functools.partial(self._inspect, next(self._node_indices))
        proxy = Proxy(("127.0.0.1", 0), (self._server.host, self._server.port), inspect)
        port = self._proxies.enter_context(proxy).server_address[1]
        return self._server.env_through(port)

    def _inspect(self, node_index: int, data: bytes) -> bytes | None:
        if self._decided.is_set() or not self._request.match(data):
            return None
        if next(self._arrivals) < self._letting:
            return None
        self.held.append(data)
        self._senders.append(node_index)
        (self._decided if node_index == self._senders[0] else self._others_admitted).wait()
        return self._reply

    def wait_for_sender(self) -> int:
        """Waits for a request to be held, and returns the index of its sender, counting from 0."""
        return wait_until(lambda: self._senders, "the request")[0]

    def kill_sender(self, *command):
        """Runs Gridshift with these arguments, and kills it once one of its requests is held."""
        environment = os.environ | self.node_env()
        with subprocess.Popen([BINARY, *command], env=environment, process_group=0) as sender:
            try:
                self.wait_for_sender()
            finally:
                os.killpg(sender.pid, signal.SIGKILL)

    def admit_the_others(self):
        self._others_admitted.set()

    def deliver(self):
        """Delivers the held requests to the store, and holds no further ones."""
        self._decided.set()
        self.admit_the_others()

    def replay(self) -> set[int]:
        """Sends the held requests of a dead process, and returns the statuses of the answers."""
        statuses = set()
        for data in self.held.copy():
            with socket.create_connection((self._server.host, self._server.port)) as connection:
                connection.sendall(data)
                statuses.add(int(connection.makefile("rb").readline().split()[1]))
        return statuses

    def lose(self, status=503, body=STORES_ERROR):
        """Answers the held requests in the store's place, and holds no further ones."""
        self._reply = last_reply(status, body)
        self.deliver()

    def __exit__(self, *_):
        self.lose()
        self._proxies.close()


class Recorder(Gate):
    """Passes every request on at once, and keeps a copy of those that match, as if held."""

    def _inspect(self, node_index: int, data: bytes) -> None:
        if self._request.match(data):
            self.held.append(data)


def completion_of(key: str) -> bytes:
    """The request that makes an object appear in any kind of bucket, if its key has this part."""
    path = rb"\S*" + key.replace("/", "(/|%2F)").encode()
    return rb"(POST %b\S*uploadId|PUT %b\S*blocklist|POST \S*/moveTo/o%b)" % (path, path, path)
