"""Ways to make the world outside the engine slow, stuck or broken."""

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
import threading
import time
from collections.abc import Callable
from pathlib import Path

from support.watch import wait_until

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def exchange(one: Path, other: Path):
    """Swaps what two names stand for, with no moment in which either is missing."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(one), AT_FDCWD, bytes(other), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), f"cannot exchange {one} and {other}")


def pause(pid: int):
    """Returns once every thread has stopped. Until one has seen the signal, the others run on."""

    def has_stopped() -> bool:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
            threads = Path(f"/proc/{pid}/task").iterdir()
            return all("T (stopped)" in (thread / "status").read_text() for thread in threads)

    os.kill(pid, signal.SIGSTOP)
    wait_until(has_stopped, "the process to stop")


class Held(contextlib.AbstractContextManager):
    """Blocks whoever opens a file, by a lease, so that a job stands still at a known point."""

    def __init__(self, path: Path):
        self._descriptor = os.open(path, os.O_RDONLY)
        fcntl.fcntl(self._descriptor, fcntl.F_SETSIG, signal.SIGURG)  # Ignored, unlike SIGIO.
        fcntl.fcntl(self._descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)

    def wait_for_reader(self):
        wait_until(
            lambda: fcntl.fcntl(self._descriptor, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
            "a reader to open the held file",
        )

    def __exit__(self, *_):
        os.close(self._descriptor)


def preloading(home: Path, name: str) -> dict[str, str]:
    """The environment of a process whose C library is wrapped by `name`.c."""
    source, library = Path(__file__).with_name(f"{name}.c"), home / f"{name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library)}


class BadDisk:
    """Makes a folder `slow`, `full` or `read-only` for processes that are given `env`.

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

    def struck(self) -> bool:
        return self._witness.exists()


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
    """Relays TCP. `inspect` sees what clients send, and may wait, or return a last reply."""

    daemon_threads = True
    block_on_close = False
    request_queue_size = 256

    def __init__(self, listen, target, inspect: Callable[[bytes], bytes | None]):
        super().__init__(listen, None)
        self._target = target
        self._inspect = inspect
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection(self._target) as server:
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=relay, args=(server, client), daemon=True)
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


class Gate(contextlib.AbstractContextManager):
    """Stands between nodes and an S3 server, and holds up a kind of request, after the first few.

    The node whose request was held first is the *sender*, and can be held for longer than the rest.
    """

    def __init__(self, server, request: bytes, letting=0):
        self._server = server
        self._request = re.compile(request, re.DOTALL | re.IGNORECASE)
        self._letting = letting
        self._senders: list[int] = []
        self._proxies = contextlib.ExitStack()
        self._arrivals = itertools.count()
        self._doors = itertools.count()
        self._decided = threading.Event()
        self._others_admitted = threading.Event()
        self._reply = None

    def door(self) -> dict[str, str]:
        """The environment of the next node. Each has its own, which tells who is held."""
        inspect = functools.partial(self._inspect, next(self._doors))
        proxy = Proxy(("127.0.0.1", 0), (self._server.host, self._server.port), inspect)
        port = self._proxies.enter_context(proxy).server_address[1]
        return self._server.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"}

    def _inspect(self, door: int, data: bytes) -> bytes | None:
        if self._decided.is_set() or not self._request.match(data):
            return None
        if next(self._arrivals) < self._letting:
            return None
        self._senders.append(door)
        (self._decided if door == self._senders[0] else self._others_admitted).wait()
        return self._reply

    def wait_for_sender(self) -> int:
        """Which door the held node has, counting from 0."""
        return wait_until(lambda: self._senders, "the request")[0]

    def admit_the_others(self):
        self._others_admitted.set()

    def deliver(self):
        """What was held reaches the store, however late, and the gate stays open."""
        self._decided.set()
        self.admit_the_others()

    def lose(self):
        """What was held never arrives, and the gate stays open."""
        self._reply = b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n"
        self.deliver()

    def __exit__(self, *_):
        self.lose()
        self._proxies.close()
