"""A read-only S3 server for the archive, with a cap on its total bandwidth.

The archive appears as s3://archive/NAME for every NAME, so a new name is a source that no cache has
seen. `GET /counts/NAME` gives what was served under it, and `GET /speedup/N` multiplies the cap.
Chunks wait for the link in one FIFO queue.
Metadata and listings do not, since beside chunks of 1 GB they weigh nothing.

Signatures are not checked: listen only on a network that you trust.
"""

import argparse
import bisect
import collections
import contextlib
import http.client
import json
import os
import re
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

from bench.sharing.archive import DEFAULT_GRID, Archive

BUCKET = "archive"
DEFAULT_READ_S = 5.0
CHUNK_KEY = re.compile(r"\w+/c/\d+/0/0")
PAGE_OBJECTS = 1000
# Added to every request to the archive.
LATENCY_S = 0.005


class Store(ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, address, folder: Path, bytes_per_s: float, other_buckets: str | None):
        super().__init__(address, Handler)
        self.folder, self.bytes_per_s, self.other_buckets = folder, bytes_per_s, other_buckets
        paths = (os.path.join(top, name) for top, _, names in os.walk(folder) for name in names)
        self.sizes = {path.removeprefix(f"{folder}/"): os.stat(path).st_size for path in paths}
        self.keys = sorted(self.sizes)
        self.counts = collections.defaultdict(collections.Counter)
        self.speedup = 1.0
        self._lock, self._link_free_at = threading.Lock(), 0.0

    def count(self, name: str, **amounts):
        with self._lock:
            self.counts[name].update(amounts)

    def wait_for_link(self, size: int, _key: str):
        with self._lock:
            now, takes_s = time.monotonic(), size / self.bytes_per_s / self.speedup
            sent_at = self._link_free_at = max(self._link_free_at, now) + takes_s
        time.sleep(sent_at - now)

    def handle_error(self, request, client_address):
        # Clients drop connections when they are killed, and when a hedged request loses.
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Store
    upstream: http.client.HTTPConnection | None = None

    def parse_request(self) -> bool:
        """The library's parser of headers would take half of this server's one core."""
        self.command, self.path, self.request_version = self.raw_requestline.decode().split()
        self.requestline, self.headers = self.path, {}
        while line := self.rfile.readline().decode().strip():
            name, _, value = line.partition(":")
            self.headers[name.title()] = value.strip()
        self.close_connection = self.headers.get("Connection") == "close"
        return True

    def route(self):
        url = urlsplit(self.path)
        bucket, name, key = [*unquote(url.path).split("/", 3), "", ""][1:4]
        if bucket == "counts":
            counts = {"bytes_per_s": self.server.bytes_per_s, "chunk_bytes": 0, "requests": 0}
            self.reply(200, json.dumps(counts | self.server.counts[name]).encode())
        elif bucket == "speedup":
            self.server.speedup = float(name)
            self.reply(200, b"{}")
        elif bucket != BUCKET:
            self.forward()
        elif self.command not in ("GET", "HEAD"):
            self.send_error(403)
        elif name:
            self.get_object(name, key)
        else:
            self.list_objects(dict(parse_qsl(url.query)))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = route

    def get_object(self, name: str, key: str):
        self.server.count(name, requests=1)
        time.sleep(LATENCY_S)
        if (size := self.server.sizes.get(key)) is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        headers = {"ETag": f'"{name}/{key}"', "Last-Modified": "Wed, 01 Jan 2025 00:00:00 GMT"}
        span = range(size)
        if wanted := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers.get("Range", "")):
            first, last = wanted.groups()
            span = span[int(first) : int(last or size) + 1] if first else span[-int(last) :]
            headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{size}"
        if self.command == "GET" and CHUNK_KEY.fullmatch(key):
            self.server.count(name, chunk_bytes=len(span))
            self.server.wait_for_link(len(span), key)
        body = b""
        if self.command == "GET":
            file = os.open(f"{self.server.folder}/{key}", os.O_RDONLY)
            body = os.pread(file, len(span), span.start)
            os.close(file)
        self.reply(206 if wanted else 200, body, headers | {"Content-Length": len(span)})

    def list_objects(self, query: dict[str, str]):
        """ListObjectsV2, for a prefix that begins with a NAME."""
        name, _, prefix = query["prefix"].partition("/")
        self.server.count(name, requests=1)
        time.sleep(LATENCY_S)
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

    def forward(self):
        """Passes the request on unchanged, so that its signature still holds."""
        if not self.server.other_buckets:
            return self.send_error(404)
        self.upstream = self.upstream or http.client.HTTPConnection(self.server.other_buckets)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.upstream.request(self.command, self.path, body, dict(self.headers))
        response = self.upstream.getresponse()
        headers = {name.title(): value for name, value in response.getheaders()}
        headers.pop("Transfer-Encoding", None)
        self.reply(response.status, response.read(), headers)

    def reply(self, status: int, body=b"", headers=None):
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(body)} | (headers or {})).items():
            self.send_header(name, value)
        self.end_headers()
        if body and self.command != "HEAD":
            self.wfile.write(body)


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
