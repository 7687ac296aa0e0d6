"""Real servers for Azure (Azurite) and Google Cloud Storage (fake-gcs-server), and a web server."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import http.server
import json
import re
import socket
import ssl
import subprocess
import threading
import uuid
from pathlib import Path
from urllib.parse import parse_qsl, quote, unquote, urlencode, urlsplit

import obstore.store

from support.binary import ROOT
from support.servers.s3 import free_port
from support.watch import wait_until


class _Process(contextlib.AbstractContextManager):
    def __init__(self, port: int, *command, **options):
        self.host, self.port, self.origin = "127.0.0.1", port, f"http://127.0.0.1:{port}"
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.process = subprocess.Popen([str(part) for part in command], **quiet, **options)
        wait_until(self._listens, f"{command[0]} to listen")

    def _listens(self) -> bool:
        assert self.process.poll() is None, "the server has ended"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def request(self, method, path, body=None, headers=None) -> tuple[int, dict, bytes]:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, dict(response.getheaders()), response.read()

    def upload(self, folder: Path, url: str):
        bucket, prefix = url.split("/", 3)[2:]
        for path in filter(Path.is_file, folder.rglob("*")):
            self.put(bucket, f"{prefix}/{path.relative_to(folder)}", path.read_bytes())

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()


class AzureServer(_Process):
    """It checks keys and shared access signatures."""

    ACCOUNT, KEY = "gridshift", base64.b64encode(b"gridshift-azure-secret").decode()

    def __init__(self, home: Path):
        port, program = free_port(), ROOT / ".tools/bin/azurite-blob"
        accounts = f"AZURITE_ACCOUNTS={self.ACCOUNT}:{self.KEY}"
        options = [
            "--inMemoryPersistence",
            "--disableTelemetry",
            "--skipApiVersionCheck",
            "--silent",
        ]
        node = ("node", "--require", Path(__file__).with_name("azurite_without_gc.js"))
        super().__init__(
            port, "env", accounts, *node, program, f"--blobPort={port}", *options, cwd=home
        )
        self.endpoint = f"{self.origin}/{self.ACCOUNT}"
        self.address = {"account_name": self.ACCOUNT, "endpoint": self.endpoint}
        self.options = self.address | {"account_key": self.KEY}
        self.env = {f"AZURE_STORAGE_{name.upper()}": it for name, it in self.options.items()}

    def env_through(self, port: int) -> dict[str, str]:
        """The environment of a process that reaches this server through a proxy on `port`."""
        return self.env | {"AZURE_STORAGE_ENDPOINT": f"http://127.0.0.1:{port}/{self.ACCOUNT}"}

    def signature(self, permissions: str) -> str:
        """https://learn.microsoft.com/rest/api/storageservices/create-account-sas"""
        fields = {"sp": permissions, "ss": "b", "srt": "sco", "se": "2999-01-01T00:00:00Z"}
        version = "2019-12-12"
        text = "\n".join(
            [self.ACCOUNT, permissions, "b", "sco", "", fields["se"], "", "", version, ""]
        )
        signed = hmac.digest(base64.b64decode(self.KEY), text.encode(), "sha256")
        return urlencode(fields | {"sv": version, "sig": base64.b64encode(signed)})

    def container_signature(self, container: str, last_year=2999) -> str:
        """https://learn.microsoft.com/rest/api/storageservices/create-service-sas"""
        fields = {"sp": "rcwdl", "se": f"{last_year}-01-01T00:00:00Z"}
        fields |= {"sv": "2019-12-12", "sr": "c"}
        resource = f"/blob/{self.ACCOUNT}/{container}"
        lines = [fields["sp"], "", fields["se"], resource, "", "", "", fields["sv"], "c", *[""] * 6]
        signed = hmac.digest(base64.b64decode(self.KEY), "\n".join(lines).encode(), "sha256")
        return urlencode(fields | {"sig": base64.b64encode(signed)})

    def bucket(self, public=False) -> str:
        name = f"c{uuid.uuid4().hex}"
        path = f"/{self.ACCOUNT}/{name}?restype=container&{self.signature('cw')}"
        access = {"x-ms-blob-public-access": "container"} if public else {}
        assert self.request("PUT", path, headers=access)[0] == 201
        return f"az://{name}"

    def put(self, bucket: str, key: str, data: bytes):
        path = f"/{self.ACCOUNT}/{bucket}/{quote(key)}?{self.signature('cw')}"
        assert self.request("PUT", path, data, {"x-ms-blob-type": "BlockBlob"})[0] == 201

    def _store(self, url: str):
        return obstore.store.from_url(url, client_options={"allow_http": True}, **self.options)

    def keys(self, url: str) -> list[str]:
        return [listed["path"] for listed in self._store(url).list().collect()]

    def download(self, url: str, folder: Path) -> Path:
        store = self._store(url)
        for key in self.keys(url):
            (path := folder / key).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(store.get(key).bytes())
        return folder


# The bucket, the source and the target of a move in GCS's JSON API.
GCS_MOVE = re.compile(r"/storage/v1/b/([^/]+)/o/([^/]+)/moveTo/o/([^/]+)")


class GcsServer(_Process):
    """It checks no credentials. Of the XML API, which the engine uses, it has only the reads."""

    def __init__(self):
        port = free_port()
        address = ["-host=127.0.0.1", f"-port={port}", f"-public-host=127.0.0.1:{port}"]
        program = ROOT / ".tools/bin/fake-gcs-server"
        super().__init__(port, program, "-scheme=http", "-backend=memory", *address)
        self.options = {"base_url": self.origin, "bearer_token": "gridshift-gcs-secret"}
        self.env = {f"GOOGLE_{name.upper()}": it for name, it in self.options.items()}

    def bucket(self) -> str:
        name = f"b{uuid.uuid4().hex}"
        assert self.request("POST", "/storage/v1/b", json.dumps({"name": name}))[0] == 200
        return f"gs://{name}"

    def put(self, bucket: str, key: str, data: bytes, **conditions) -> int:
        query = urlencode({"uploadType": "media", "name": key} | conditions)
        return self.request("POST", f"/upload/storage/v1/b/{bucket}/o?{query}", data)[0]

    def with_xml_writes(self, request: "Handler") -> tuple[int, dict, bytes]:
        """For a `WebServer` in front: passes the XML API's writes on as those of the JSON API."""
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        path, _, query = request.path.partition("?")
        if names := GCS_MOVE.fullmatch(path):  # The emulator lacks this too.
            bucket, old, new = names.groups()
            status, _, body = self.request("GET", f"/{bucket}/{old}")
            if status == 200:
                status = self.put(bucket, unquote(new), body, **dict(parse_qsl(query)))
            if status == 200:
                self.request("DELETE", f"/storage/v1/b/{bucket}/o/{old}")
            return status, {}, b"{}"
        if request.command != "PUT":
            headers = {"Range": span} if (span := request.headers["Range"]) else {}
            return self.request(request.command, request.path, body, headers)
        if source := request.headers["x-goog-copy-source"]:
            status, _, body = self.request("GET", f"/{source}")
            if status != 200:
                return status, {}, b""
        generation = request.headers["x-goog-if-generation-match"]
        bucket, key = map(unquote, request.path.split("/", 2)[1:])
        status = self.put(
            bucket, key, body, **{"ifGenerationMatch": generation} if generation else {}
        )
        return status, {"ETag": f'"{hashlib.md5(body).hexdigest()}"'}, b""


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def respond(self):
        self.server.seen.append(f"{self.requestline}\n{self.headers}")
        status, headers, body = self.server.respond(self)
        self.send_response_only(status)
        if self.server.is_chunked:
            self.send_header("Transfer-Encoding", "chunked")
            body = b"".join(
                b"%x\r\n%b\r\n" % (len(piece), piece) for piece in (body[:1], body[1:]) if piece
            )
            body += b"0\r\n\r\n"
        else:
            headers = {"Content-Length": len(body)} | headers
        for name, value in headers.items():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = do_PROPFIND = respond


class WebServer(http.server.ThreadingHTTPServer):
    """Answers each request with `respond(request)`: a status, headers and a body."""

    request_queue_size = 256
    is_chunked = False

    def __init__(self, respond, tls_folder: Path | None = None):
        """With a `tls_folder` it speaks HTTPS, and leaves its `certificate.pem` there."""
        super().__init__(("127.0.0.1", 0), Handler)
        self.respond, self.origin = respond, f"http://127.0.0.1:{self.server_port}"
        if tls_folder:
            self.socket = _tls_context(tls_folder).wrap_socket(self.socket, server_side=True)
            self.origin = self.origin.replace("http", "https")
        self.seen: list[str] = []
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def handle_error(self, *_):
        """A client that hedges a read hangs up on the slower response."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def _tls_context(folder: Path) -> ssl.SSLContext:
    certificate, key = folder / "certificate.pem", folder / "key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test"
    command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    files = ("-out", certificate, "-keyout", key)
    subprocess.run([*command.split(), *files], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    return context


def files_in(folder: Path):
    """For a `WebServer`: the files under `folder`, with ranges and ETags."""

    def respond(request: Handler) -> tuple[int, dict, bytes]:
        path = folder / unquote(urlsplit(request.path).path[1:])
        if request.command not in ("GET", "HEAD") or not path.is_file():
            return 404, {}, f"{request.path} was not found".encode()
        data = path.read_bytes()
        headers = {"ETag": f'"{hashlib.md5(data).hexdigest()}"'}
        if not (wanted := re.fullmatch(r"bytes=(\d*)-(\d*)", request.headers.get("Range", ""))):
            return 200, headers, data
        first, last = wanted.groups()
        part = slice(int(first), int(last) + 1) if first else slice(-int(last), None)
        span = range(len(data))[part]
        headers["Content-Range"] = f"bytes {span[0]}-{span[-1]}/{len(data)}"
        return 206, headers, data[part]

    return respond
