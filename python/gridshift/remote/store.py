"""One version of a result on a remote cluster, as a Zarr store.

The cluster checks each read against that version, and knows which files the result must have. So
no claim is read here, and a chunk that is lost is an error and never a fill value.
"""

from __future__ import annotations

import asyncio
import base64
import concurrent.futures
import contextlib
import functools
import itertools
import re
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from urllib3 import BaseHTTPResponse
from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.core.sync import sync
from zarr.storage import StorePath

from gridshift.engine import Report
from gridshift.errors import ConnectionFailed, IncompleteResult, RequestRefused, ResultReplaced
from gridshift.remote.connection import CUTS, Cut, Rejected, as_errors, blocks_of
from gridshift.remote.transport import MAX_DOWNLOADS
from gridshift.result.basic_store import BasicStore, as_slice
from gridshift.result.documents import chunk_keys, nodes_of
from gridshift.threads import in_thread

if TYPE_CHECKING:
    from gridshift.remote.engine import RemoteEngine

_NEVER_FETCHED = re.compile(r"(.*/)?(zarr\.json|\.z(array|attrs|group|metadata))|__gridshift/.*")
"""Documents all come when a result is opened, and the engine's own records are not served."""
_WHOLE, _LOST, _REPLACED = 200, 404, 410


@contextlib.contextmanager
def as_errors_of_a_result() -> Iterator[None]:
    """Like `as_errors`, for the routes that read a result."""
    with as_errors():
        try:
            yield
        except Rejected as rejected:
            if rejected.status == _REPLACED:
                raise ResultReplaced.of(rejected.failure) from None
            if rejected.status == _LOST and rejected.failure.kind == "damaged_result":
                raise IncompleteResult.of(rejected.failure) from None
            raise


class RemoteStore(BasicStore):
    """Holds the files that came when it was opened, and fetches each other as it is read."""

    def __init__(self, remote: RemoteEngine, location: str, opened: Report) -> None:
        """`opened` is the answer of the route `results/open`."""
        self._remote, self.location, self._version = remote, location, opened["version"]
        self.files = {key: base64.b64decode(text) for key, text in opened["files"].items()}
        self.withheld = opened["withheld"]
        self._present = None if opened["present"] is None else frozenset(opened["present"])
        super().__init__(read_only=True)

    def __str__(self) -> str:
        return f"{self.location} on {self._remote}"

    __repr__ = __str__

    def __dask_tokenize__(self) -> tuple[str, str]:
        return str(self), self._version

    def keys(self, prefix: str) -> Iterator[str]:
        """The documents. The chunks are all known only if the result was opened as partial."""
        return iter(self.files.keys() | (self._present or ()))

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | None = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        if key in self.files:
            data = self.files[key][as_slice(byte_range)]
        elif _NEVER_FETCHED.fullmatch(key) or not (self._present is None or key in self._present):
            return None
        else:
            data = await _in_daemon_thread(lambda: self.fetch(key, byte_range))
        buffer = (prototype or default_buffer_prototype()).buffer
        return buffer.from_bytes(data)

    def copy_to(self, folder: Path) -> None:
        """Downloads a complete result of Zarr format 3, whose metadata says which files it has."""
        nodes, _ = nodes_of(StorePath(self), dict)
        arrays = {path: node for path, node in nodes.items() if node["node_type"] == "array"}
        keys = {f"{path}/{key}" for path, node in arrays.items() for key in chunk_keys(node)}

        def copy(key: str) -> None:
            # A name such as `..` or `C:` must not lead out of the folder.
            if not (file := folder / key).resolve().is_relative_to(folder.resolve()):
                raise RequestRefused(f"{key} cannot be the name of a file here\n  Rename it first.")
            data = self.files[key] if key in self.files else self.fetch(key)
            with writing:
                if not has_ended.is_set():
                    file.parent.mkdir(parents=True, exist_ok=True)
                    with file.open("xb") as written:  # A file system may take `T` for `t`.
                        written.write(data)

        async def copy_all(pending: Iterator[str]) -> None:
            async def copy_some() -> None:
                for key in itertools.takewhile(lambda _: not has_ended.is_set(), pending):
                    await _in_daemon_thread(functools.partial(copy, key))

            await asyncio.gather(*(copy_some() for _ in range(MAX_DOWNLOADS)))

        writing, has_ended = threading.Lock(), threading.Event()
        try:
            sync(copy_all(iter(sorted(keys | self.files.keys()))))
        finally:
            with writing:  # After an error or an interrupt, the caller may remove the folder.
                has_ended.set()

    def fetch(self, key: str, part: ByteRequest | None = None) -> bytes:
        """The file `key`, or a `part` of it."""
        if isinstance(part, RangeByteRequest) and part.start >= part.end:
            return b""
        connection, download = self._remote.connection, _Download(part)
        parameters = {"dest": self.location, "version": self._version, "key": key}
        furthest = 0

        def attempt() -> bool:
            """True at the end, and False after a cut that came later than any before it."""
            nonlocal furthest
            headers = download.headers()
            try:
                with (
                    connection.transport.downloads,
                    connection.answer("GET", "results/file", parameters, None, headers) as answer,
                ):
                    download.read(answer)
            except CUTS:
                if len(download.data) <= furthest:
                    raise
                furthest = len(download.data)
                return False
            return True

        with as_errors_of_a_result():
            while not connection.persist(attempt):
                pass
        return bytes(download.data)


class _Download:
    """A file or a part of one. After a cut it goes on where it was."""

    def __init__(self, part: ByteRequest | None) -> None:
        self._part, self.data = part, bytearray()
        self._span: range | None = None
        """The wanted bytes, once an answer has told the file's length."""

    def headers(self) -> dict[str, str]:
        if self._span is not None:
            # The last byte is always asked for again: the server checks the version before it.
            del self.data[max(len(self._span) - 1, 0) :]
            wanted = f"{self._span.start + len(self.data)}-{self._span.stop - 1}"
        elif self._part is None:
            return {}
        elif isinstance(self._part, RangeByteRequest):
            wanted = f"{self._part.start}-{self._part.end - 1}"
        elif isinstance(self._part, OffsetByteRequest):
            wanted = f"{self._part.offset}-"
        else:
            wanted = f"-{self._part.suffix}"
        return {"Range": f"bytes={wanted}"}

    def read(self, answer: BaseHTTPResponse) -> None:
        """Appends the body of `answer`, and raises unless all wanted bytes are then there."""
        if answer.status != _WHOLE:
            self._read_range(answer)
            return
        # This is the whole file, also from a proxy that ignores `Range`.
        self.data.clear()
        length = answer.headers.get("Content-Length", "")
        can_resume = self._part is None and length.isdecimal() and int(length) > 0
        self._span = range(int(length)) if can_resume else None
        body = self.data if can_resume else bytearray()
        for block in blocks_of(answer):
            body += block
        self.data = body if can_resume else body[as_slice(self._part)]

    def _read_range(self, answer: BaseHTTPResponse) -> None:
        found = re.fullmatch(r"bytes (\d+)-(\d+)/(\d+)", answer.headers.get("Content-Range", ""))
        first, last, length = map(int, found.groups()) if found else (0, 0, 0)
        span = range(length)[as_slice(self._part)]
        if range(first, last + 1) != span[len(self.data) :] or self._span not in (None, span):
            raise ConnectionFailed("a proxy has answered with other bytes than were asked for")
        self._span = span
        for block in blocks_of(answer):
            self.data += block
        if len(self.data) != len(span):
            raise Cut("an answer was cut short")


async def _in_daemon_thread(work: Callable[[], Any]) -> Any:
    """Unlike `asyncio.to_thread`, it lets Python end while `work` waits for a lost network."""
    done = concurrent.futures.Future[Any]()

    def run() -> None:
        if done.set_running_or_notify_cancel():
            try:
                done.set_result(work())
            except BaseException as error:
                done.set_exception(error)

    if not in_thread(run):
        run()
    return await asyncio.wrap_future(done)
