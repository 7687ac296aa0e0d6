"""A read-only S3 server for the archive, with a cap on its total bandwidth.

The archive appears as s3://archive/NAME for every NAME, so a new name is a source that no cache has
seen. `GET /counts/NAME` gives what was served under it, `GET /served/NAME` lists those chunks,
and `GET /speedup/N` multiplies the cap.
Chunks wait for the link in one FIFO queue. Metadata and listings do not, since beside chunks of
1 GB they weigh nothing. All requests share S3's limit on their rate. One thread serves them all:
with a thread for each connection, Python manages only a quarter of that rate (journal 1820).

Signatures are not checked: listen only on a network that you trust.
"""

import argparse
import asyncio
import bisect
import collections
import contextlib
import http.client
import json
import os
import re
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import parse_qsl, unquote

from bench.sharing.archive import DEFAULT_GRID, Archive

BUCKET = "archive"
DEFAULT_READ_S = 5.0
CHUNK_KEY = re.compile(r"(\w+)/c/(\d+)/0/0")
PAGE_OBJECTS = 1000
# Added to every request to the archive.
LATENCY_S = 0.005
# What S3 promises for the reads under one prefix.
REQUESTS_PER_S = 5500
MAX_BACKLOG = 4096


class Queue:
    """A resource that serves one request at a time, in order of arrival."""

    def __init__(self):
        self._free_at = 0.0

    def join(self, takes_s: float) -> float:
        """Adds a request, and returns the time until it has been served."""
        now = time.monotonic()
        self._free_at = max(self._free_at, now) + takes_s
        return self._free_at - now


class Store:
    def __init__(self, address, folder: Path, bytes_per_s: float, other_buckets: str | None):
        self.folder, self.bytes_per_s, self.other_buckets = folder, bytes_per_s, other_buckets
        paths = (os.path.join(top, name) for top, _, names in os.walk(folder) for name in names)
        self.sizes = {path.removeprefix(f"{folder}/"): os.stat(path).st_size for path in paths}
        self.keys = sorted(self.sizes)
        self.counts = collections.defaultdict(collections.Counter)
        # For each chunk: the time, its variable, its day, and the seconds that it took of the link.
        self.served = collections.defaultdict(list)
        self.speedup = 1.0
        self._link, self._requests = Queue(), Queue()
        self._socket, self._stop = socket.create_server(address), threading.Event()
        self.server_port = self._socket.getsockname()[1]

    def serve_forever(self):
        async def serve():
            async with await asyncio.start_server(
                lambda *streams: Connection(self, *streams).serve(),
                sock=self._socket,
                backlog=MAX_BACKLOG,
            ):
                while not self._stop.is_set():
                    await asyncio.sleep(0.1)

        asyncio.run(serve())

    def shutdown(self):
        self._stop.set()

    async def accept_request(self, name: str):
        self.counts[name]["requests"] += 1
        await asyncio.sleep(LATENCY_S + self._requests.join(1 / REQUESTS_PER_S))

    async def wait_for_link(self, size: int, _key: str):
        await asyncio.sleep(self._link.join(size / self.bytes_per_s / self.speedup))


class Connection:
    """One client's connection, and the request that it is waiting for."""

    def __init__(self, server: Store, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        self.server, self.reader, self.writer = server, reader, writer
        self.upstream: http.client.HTTPConnection | None = None
        self.upstream_thread = ThreadPoolExecutor(1)

    async def serve(self):
        # Clients drop connections when they are killed, and when a hedged request loses.
        ends = (ConnectionError, asyncio.IncompleteReadError, asyncio.CancelledError)
        with contextlib.closing(self.writer), contextlib.suppress(*ends):
            while True:
                first, *lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().splitlines()
                self.command, self.path, _ = first.split()
                fields = (line.partition(":") for line in lines if line)
                self.headers = {name.title(): value.strip() for name, _, value in fields}
                await self.route()
                await self.writer.drain()

    async def route(self):
        path, _, query = self.path.partition("?")
        bucket, name, key = [*unquote(path).split("/", 3), "", ""][1:4]
        if bucket == "counts":
            counts = {"bytes_per_s": self.server.bytes_per_s, "chunk_bytes": 0, "requests": 0}
            self.reply(200, json.dumps(counts | self.server.counts[name]).encode())
        elif bucket == "served":
            self.reply(200, json.dumps(self.server.served[name]).encode())
        elif bucket == "speedup":
            self.server.speedup = float(name)
            self.reply(200, b"{}")
        elif bucket != BUCKET and self.server.other_buckets:
            exchange = self.upstream_thread.submit(self.forward, await self.read_body())
            self.reply(*await asyncio.wrap_future(exchange))
        elif bucket != BUCKET or self.command not in ("GET", "HEAD"):
            await self.read_body()
            self.reply(403 if bucket == BUCKET else 404)
        elif name:
            await self.get_object(name, key)
        else:
            await self.list_objects(dict(parse_qsl(query)))

    async def read_body(self) -> bytes:
        return await self.reader.readexactly(int(self.headers.get("Content-Length", 0)))

    async def get_object(self, name: str, key: str):
        await self.server.accept_request(name)
        if (size := self.server.sizes.get(key)) is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        headers = {"ETag": f'"{name}/{key}"', "Last-Modified": "Wed, 01 Jan 2025 00:00:00 GMT"}
        span = range(size)
        if wanted := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers.get("Range", "")):
            first, last = wanted.groups()
            span = span[int(first) : int(last or size) + 1] if first else span[-int(last) :]
            headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{size}"
        if self.command == "GET" and (chunk := CHUNK_KEY.fullmatch(key)):
            self.server.counts[name]["chunk_bytes"] += len(span)
            await self.server.wait_for_link(len(span), key)
            if len(span) > 1:  # One byte is a check of access.
                took_s = len(span) / self.server.bytes_per_s
                self.server.served[name].append((time.time(), chunk[1], int(chunk[2]), took_s))
        body = b""
        if self.command == "GET":
            file = os.open(f"{self.server.folder}/{key}", os.O_RDONLY)
            body = os.pread(file, len(span), span.start)
            os.close(file)
        self.reply(206 if wanted else 200, body, headers | {"Content-Length": len(span)})

    async def list_objects(self, query: dict[str, str]):
        """ListObjectsV2, for a prefix that begins with a NAME."""
        name, _, prefix = query["prefix"].partition("/")
        await self.server.accept_request(name)
        after = query.get("continuation-token", query.get("start-after", ""))
        after, keys, entries = after.removeprefix(f"{name}/"), self.server.keys, []
        at = max(bisect.bisect_right(keys, after), bisect.bisect_left(keys, prefix))
        while at < len(keys) and (key := keys[at]).startswith(prefix):
            if len(entries) == PAGE_OBJECTS:
                entries.append(f"<NextContinuationToken>{name}/{after}</NextContinuationToken>")
                break
            if "delimiter" in query and (slash := key.find("/", len(prefix))) >= 0:
                entries.append(
                    f"<CommonPrefixes><Prefix>{name}/{key[:slash]}/</Prefix></CommonPrefixes>"
                )
                at = bisect.bisect_left(keys, f"{key[:slash]}0")  # "0" sorts just after "/".
            else:
                entries.append(
                    f'<Contents><Key>{name}/{key}</Key><ETag>"{name}/{key}"</ETag>'
                    f"<Size>{self.server.sizes[key]}</Size>"
                    "<LastModified>2025-01-01T00:00:00Z</LastModified></Contents>"
                )
                at += 1
            after = keys[at - 1]
        self.reply(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())

    def forward(self, body: bytes) -> tuple[int, bytes, dict]:
        """Passes the request on unchanged, so that its signature still holds. This blocks."""
        self.upstream = self.upstream or http.client.HTTPConnection(self.server.other_buckets)
        self.upstream.request(self.command, self.path, body, self.headers)
        response = self.upstream.getresponse()
        headers = {name.title(): value for name, value in response.getheaders()}
        headers.pop("Transfer-Encoding", None)
        return response.status, response.read(), headers

    def reply(self, status: int, body=b"", headers=None):
        fields = {"Content-Length": len(body)} | (headers or {})
        lines = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        head = f"HTTP/1.1 {status} {http.client.responses.get(status)}\r\n{lines}\r\n".encode()
        self.writer.write(head if self.command == "HEAD" else head + body)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("archive", type=Path, help="a folder; the archive is written there if it is not yet")
    add("--grid", default=DEFAULT_GRID, help="of a new archive")
    add("--read-s", type=float, default=DEFAULT_READ_S, help="the time to serve two years")
    add("--listen", default="127.0.0.1:0", metavar="HOST:PORT")
    add("--other-buckets", metavar="HOST:PORT", help="an S3 server for CLUSTER and the results")
    add("--exit-with-stdin", action="store_true")
    options = parser.parse_args()
    archive = Archive.open_or_write(options.archive, options.grid)
    host, port = options.listen.split(":")
    bytes_per_s = archive.two_year_bytes / options.read_s
    store = Store((host, int(port)), archive.folder / "zarr", bytes_per_s, options.other_buckets)
    print(f"http://{host}:{store.server_port}", flush=True)
    if options.exit_with_stdin:
        threading.Thread(target=lambda: (sys.stdin.read(), store.shutdown()), daemon=True).start()
    with contextlib.suppress(KeyboardInterrupt):
        store.serve_forever()


if __name__ == "__main__":
    main()
