"""A model of Google Cloud Storage: the XML API, whose writes no emulator has, and `objects.move`.

It follows https://cloud.google.com/storage/docs/request-preconditions and checks no credentials.
"""

import contextlib
import hashlib
import itertools
import os
import re
import threading
import uuid
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from support.servers.clouds import GCS_MOVE, Handler, WebServer


class Object(NamedTuple):
    data: bytes
    generation: str
    metadata: dict[str, str]

    @property
    def etag(self) -> str:
        return f'"{hashlib.md5(self.data).hexdigest()}"'


class GcsModel(WebServer):
    def __init__(self):
        self._objects: dict[str, Object] = {}
        self._generations = map(str, itertools.count(1))
        self._lock = threading.Lock()
        self._stalled: list | None = None
        super().__init__(self._respond)
        self.host, self.port = self.server_address
        self.env = self.env_through(self.port)

    def env_through(self, port: int) -> dict[str, str]:
        options = {"base_url": f"http://127.0.0.1:{port}", "bearer_token": "gridshift-gcs-secret"}
        options["disable_bulk_delete"] = "true"
        return {f"GOOGLE_{name.upper()}": value for name, value in options.items()}

    def bucket(self) -> str:
        return f"gs://b{uuid.uuid4().hex}"

    def upload(self, folder: Path, url: str):
        for file in filter(Path.is_file, folder.rglob("*")):
            name = f"{url.removeprefix('gs://')}/{file.relative_to(folder)}"
            with self._lock:
                self._objects[name] = Object(file.read_bytes(), next(self._generations), {})

    def download(self, url: str, folder: Path) -> Path:
        prefix = url.removeprefix("gs://") + "/"
        for name, found in self._objects.copy().items():
            if name.startswith(prefix):
                (file := folder / os.path.relpath(name, prefix)).parent.mkdir(0o777, True, True)
                file.write_bytes(found.data)
        return folder

    @contextlib.contextmanager
    def stalling(self):
        """Copies and moves that begin meanwhile write once the function is called.

        A copy has read its source by then. A move is one transaction.
        """

        def finish() -> set[int]:
            with self._lock:
                return {write()[0] for write in stalled}

        self._stalled = stalled = []
        try:
            yield finish
        finally:
            self._stalled = None

    def _respond(self, request: Handler) -> tuple[int, dict, bytes]:
        url, headers = urlsplit(request.path), request.headers
        name = unquote(url.path[1:])
        data = request.rfile.read(int(headers.get("Content-Length", 0)))
        with self._lock:
            if "list-type" in url.query:
                return 200, {}, self._list(name, dict(parse_qsl(url.query)))
            if request.command == "POST" and (names := GCS_MOVE.fullmatch(url.path)):
                move = partial(
                    self._move, *map(unquote, names.groups()), dict(parse_qsl(url.query))
                )
                if self._stalled is None:
                    return move()
                self._stalled.append(move)
                return 503, {}, b""
            found = self._objects.get(name)
            if not found and request.command != "PUT":
                return 404, {}, b""
            generation = found.generation if found else "0"
            if headers.get("x-goog-if-generation-match", generation) != generation:
                return 412, {}, b""
            if request.command == "DELETE":
                del self._objects[name]
                return 204, {}, b""
            if request.command == "PUT":
                return self._put(name, headers, data)
        if headers.get("If-Match", found.etag) != found.etag:
            return 412, {}, b""
        described = found.metadata | {"ETag": found.etag, "x-goog-generation": found.generation}
        described["Last-Modified"] = "Wed, 01 Jan 2020 00:00:00 GMT"
        if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", headers.get("Range", ""))):
            return 200, described, found.data
        described["Content-Range"] = f"bytes {wanted[1]}-{wanted[2]}/{len(found.data)}"
        return 206, described, found.data[int(wanted[1]) : int(wanted[2]) + 1]

    def _put(self, name: str, headers, data: bytes) -> tuple[int, dict, bytes]:
        metadata = {key: value for key, value in headers.items() if key.startswith("x-goog-meta-")}
        if "x-goog-copy-source" in headers:
            if not (source := self._objects.get(unquote(headers["x-goog-copy-source"]))):
                return 404, {}, b""
            wanted = headers.get("x-goog-copy-source-if-generation-match", source.generation)
            if wanted != source.generation:
                return 412, {}, b""
            data = source.data
            if headers["x-goog-metadata-directive"] != "REPLACE":
                metadata = source.metadata
            if self._stalled is not None:
                self._stalled.append(lambda: self._write(name, headers, data, metadata))
                return 503, {}, b""
        return self._write(name, headers, data, metadata)

    def _move(self, bucket: str, old: str, new: str, query: dict) -> tuple[int, dict, bytes]:
        if not (source := self._objects.get(f"{bucket}/{old}")):
            return 404, {}, b""
        if query.get("ifSourceGenerationMatch", source.generation) != source.generation:
            return 412, {}, b""
        wanted = query.get("ifGenerationMatch")
        condition = {"x-goog-if-generation-match": wanted} if wanted else {}
        status, headers, _ = self._write(f"{bucket}/{new}", condition, source.data, source.metadata)
        if status != 200:
            return status, {}, b""
        del self._objects[f"{bucket}/{old}"]
        return 200, {}, b'{"generation": "%b"}' % headers["x-goog-generation"].encode()

    def _write(self, name: str, headers, data: bytes, metadata: dict) -> tuple[int, dict, bytes]:
        generation = self._objects[name].generation if name in self._objects else "0"
        if headers.get("x-goog-if-generation-match", generation) != generation:
            return 412, {}, b""
        written = self._objects[name] = Object(data, next(self._generations), metadata)
        return 200, {"ETag": written.etag, "x-goog-generation": written.generation}, b""

    def _list(self, bucket: str, query: dict[str, str]) -> bytes:
        prefix, entries = query.get("prefix", ""), {}
        for name, found in sorted(self._objects.items()):
            key = name.removeprefix(f"{bucket}/")
            if not name.startswith(f"{bucket}/{prefix}") or key <= query.get("start-after", ""):
                continue
            child, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                folder = f"<Prefix>{escape(prefix + child)}/</Prefix>"
                entries[folder] = f"<CommonPrefixes>{folder}</CommonPrefixes>"
            else:
                fields = f"<Key>{escape(key)}</Key><Size>{len(found.data)}</Size>"
                fields += f"<ETag>{found.etag}</ETag>"
                fields += "<LastModified>2020-01-01T00:00:00Z</LastModified>"
                entries[key] = f"<Contents>{fields}</Contents>"
        return f"<ListBucketResult>{''.join(entries.values())}</ListBucketResult>".encode()
