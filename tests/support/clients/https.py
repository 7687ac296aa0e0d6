"""Calls the HTTPS API with nothing but Python's own HTTP client."""

import contextlib
import http.client
import json
import secrets
import socket
import ssl
from dataclasses import dataclass
from urllib.parse import urlsplit

HTTPS = "--https=127.0.0.1:0"
ANY_CERTIFICATE = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
ANY_CERTIFICATE.check_hostname, ANY_CERTIFICATE.verify_mode = False, ssl.CERT_NONE


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)


def answer_on(link: socket.socket) -> Answer:
    """The next answer on a connection to which a request was written."""
    with contextlib.closing(http.client.HTTPResponse(link)) as response:
        response.begin()
        return Answer(response.status, response.headers, response.read())


def new_id() -> str:
    return secrets.token_hex(8)


class Api:
    """Each call has a connection of its own."""

    def __init__(self, url: str, token: str | None = None, context=ANY_CERTIFICATE):
        self.url, self.token, self.context = urlsplit(url), token, context

    def connect(self) -> ssl.SSLSocket:
        link = socket.create_connection((self.url.hostname, self.url.port), timeout=60)
        return self.context.wrap_socket(link, server_hostname=self.url.hostname)

    def head(self, method: str, path: str, length: int | None = 0, *headers: str) -> bytes:
        """The line and the headers of a request."""
        lines = [f"{method} {path} HTTP/1.1", f"Host: {self.url.netloc}", *headers]
        lines += [f"Authorization: Bearer {self.token}"] * (self.token is not None)
        lines += [f"Content-Length: {length}"] * (length is not None)
        return "\r\n".join([*lines, "", ""]).encode()

    def send(self, method: str, path: str, body=b"") -> Answer:
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        with self.connect() as link:
            link.sendall(self.head(method, path, len(body)) + body)
            return answer_on(link)

    def call(self, method: str, path: str, body=b"", status=200):
        """The JSON of an answer that must have this `status`."""
        answer = self.send(method, path, body)
        assert answer.status == status, answer.body
        assert answer.headers["Gridshift-Api"] == "1"
        return answer.json

    def query(self, name: str, status=200, **body):
        return self.call("POST", f"/v1/queries/{name}", _with_texts(body), status)

    def submit(self, id=None, wait=30, status=200, **body):
        path, body = f"/v1/jobs/{id or new_id()}?wait={wait}", _with_texts(body)
        while (answer := self.send("PUT", path, body)).status == 202:
            pass
        assert answer.status == status, answer.body
        return answer.json


def _with_texts(body: dict) -> dict:
    return json.loads(json.dumps(body, default=str))
