"""Calls of the HTTPS API with one token. Each is repeated until the cluster has answered it."""

from __future__ import annotations

import contextlib
import hashlib
import json
import logging
import os
import random
import re
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeVar
from urllib.parse import urlencode

import urllib3
from urllib3 import BaseHTTPResponse

from gridshift.engine import Report
from gridshift.errors import ConnectionFailed, Failure, GridshiftError, RequestRefused
from gridshift.escape import escape
from gridshift.remote.transport import Transport, is_distrust

TOKEN_VARIABLE = "GRIDSHIFT_TOKEN"
_API_HEADER = "Gridshift-Api"
"""Every answer of a node has this header. One without it comes from a proxy."""
_STILL_PLANNING, _TOO_LONG = 202, 413
_PASSING = frozenset({408, 429, 500, 502, 503, 504})
"""The statuses after which the same call may succeed."""
_CONNECT_TIMEOUT_S = 10
_READ_TIMEOUT_S = 30
_WORK_TIMEOUT_S = 330
"""For a call with a body, which may have to list a large archive."""
_FIRST_PAUSE_S, _MAX_PAUSE_S = 0.05, 3
_MAX_COUNTED_S = 60
"""An attempt uses up no more patience than this, since the machine may have slept through it."""
_QUIET_S = 10
"""A longer wait is shown to the user."""
_BLOCK_BYTES = 64 << 10

_log = logging.getLogger("gridshift")
T = TypeVar("T")


class _Secret(str):
    """Some tracebacks show the variables of each call, also those of urllib3 with the headers."""

    __slots__ = ()

    def __repr__(self) -> str:
        return "<secret>"


class Token:
    """A secret that no `repr`, traceback or pickle shows."""

    __slots__ = ("header",)

    def __init__(self, text: object) -> None:
        if not isinstance(text, str) or not re.fullmatch(r"[!-~]+", text.strip()):
            raise RequestRefused(
                "a token is one word of ASCII, which the cluster's operator gives you\n"
                f"  Pass it as token=, or set {TOKEN_VARIABLE}."
            )
        self.header = _Secret(f"Bearer {text.strip()}")

    def digest(self, url: str) -> str:
        """Tells this token from any other, and cannot be used in its place."""
        return hashlib.sha256(f"{url} {self.header}".encode()).hexdigest()

    def __reduce__(self) -> Any:
        raise TypeError("a token is never pickled")


class Rejected(Exception):
    """The cluster has answered with an error."""

    def __init__(self, status: int, report: Report, retry_after: str) -> None:
        self.status, self.may_pass = status, status in _PASSING
        self.retry_after_s = min(int(retry_after), _QUIET_S) if retry_after.isdecimal() else 0
        self.failure = Failure.from_report(report) or Failure("other", f"status {status}")
        self._kind = RequestRefused if report.get("state") == "refused" else GridshiftError

    def error(self) -> GridshiftError:
        """What the same failure raises with a local engine."""
        return self._kind.of(self.failure)


class Cut(Exception):
    """An answer has not arrived whole. The same call may succeed."""


CUTS = (Cut, urllib3.exceptions.HTTPError, OSError)
"""All that a failure of the network raises."""


class Connection:
    """One user's way to one cluster. Threads and forks may share it."""

    def __init__(self, url: str, token: Token, fingerprint: str | None, patience_s: float) -> None:
        self.url, self.token, self.fingerprint = url, token, fingerprint
        self.patience_s = patience_s
        self._transport = Transport(url, fingerprint)

    @property
    def transport(self) -> Transport:
        if self._transport.pid != os.getpid():
            self._transport = Transport(self.url, self.fingerprint)
        return self._transport

    def call(
        self,
        method: str,
        route: str,
        body: bytes | None = None,
        *,
        patience_s: float | None = None,
        **parameters: Any,
    ) -> Report:
        """The JSON with which the cluster answers. Raises `Rejected` if that is an error."""

        def attempt() -> Report | None:
            with self.answer(method, route, parameters, body) as answer:
                return None if answer.status == _STILL_PLANNING else _json_of(answer)

        while (report := self.persist(attempt, patience_s)) is None:
            pass
        return report

    @contextlib.contextmanager
    def answer(
        self,
        method: str,
        route: str,
        parameters: Mapping[str, Any],
        body: bytes | None = None,
        headers: Mapping[str, str] = {},
    ) -> Iterator[BaseHTTPResponse]:
        """One attempt at a call. Yields a node's answer unless that is an error."""
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        read_s = _READ_TIMEOUT_S if body is None else _WORK_TIMEOUT_S
        answer = self.transport.send(
            method,
            f"/v1/{route}{'?' if query else ''}{query}",
            body=body,
            headers={"Authorization": self.token.header, **headers},
            timeout=urllib3.Timeout(connect=_CONNECT_TIMEOUT_S, read=read_s),
        )
        try:
            self._check(answer)
            yield answer
            answer.drain_conn()
        except Rejected:  # Its body has been read, so the connection is good for another call.
            raise
        except BaseException:
            answer.close()
            raise
        finally:
            answer.release_conn()

    def _check(self, answer: BaseHTTPResponse) -> None:
        if _API_HEADER not in answer.headers:
            if answer.status in _PASSING:
                raise Cut(f"a proxy has answered with status {answer.status}")
            if answer.status == _TOO_LONG:
                raise RequestRefused(
                    f"a proxy before {self.url} does not pass on so long a request\n"
                    "  Ask its operator to allow longer bodies, as by nginx's client_max_body_size."
                )
            what = "a redirect, which is not followed" if answer.status // 100 == 3 else "no node"
            raise ConnectionFailed(
                f"{self.url} has answered with status {answer.status}: that is {what}\n"
                "  Check the address, and whether this network wants you to log in first."
            )
        if answer.status >= 300:
            raise Rejected(answer.status, _json_of(answer), answer.headers.get("Retry-After", ""))

    def persist(self, attempt: Callable[[], T], patience_s: float | None = None) -> T:
        """Repeats `attempt` through cuts and failovers, with exponential backoff and jitter."""
        patience_s = self.patience_s if patience_s is None else patience_s
        spent_s, pause_s, is_shown = 0.0, _FIRST_PAUSE_S, False
        while True:
            began = time.monotonic()
            try:
                return attempt()
            except Rejected as rejected:
                if not rejected.may_pass or spent_s >= patience_s:
                    raise
                reason, pause_s = rejected.failure.message, max(pause_s, rejected.retry_after_s)
            except CUTS as error:
                if is_distrust(error):
                    raise self._distrust(error) from None
                self.transport.drop_idle_connections()
                reason = str(error)
            reason = escape(reason.partition("\n")[0])
            if spent_s >= patience_s:
                raise ConnectionFailed(
                    f"{self.url} has not answered for {spent_s:.0f} s: {reason}\n"
                    "  Check the address and the network. Jobs that were submitted go on."
                )
            if spent_s >= _QUIET_S and not is_shown:
                _log.warning("waiting for %s: %s", self.url, reason)
                is_shown = True
            time.sleep(pause_s * random.SystemRandom().uniform(1, 1.5))
            spent_s += min(time.monotonic() - began, _MAX_COUNTED_S)
            pause_s = min(2 * pause_s, _MAX_PAUSE_S)

    def _distrust(self, error: Exception) -> ConnectionFailed:
        if self.fingerprint:
            return ConnectionFailed(
                f"the certificate of {self.url} does not have the fingerprint that was given\n"
                "  The token was not sent. Ask the cluster's operator whether that has changed."
            )
        return ConnectionFailed(
            f"the certificate of {self.url} cannot be verified: {error}\n"
            "  The token was not sent. For a cluster's own certificate pass fingerprint=, which "
            "its operator finds with `gridshift status`."
        )


@contextlib.contextmanager
def as_errors() -> Iterator[None]:
    """Turns any `Rejected` into the package's exception for its failure."""
    try:
        yield
    except Rejected as rejected:
        raise rejected.error() from None


def blocks_of(answer: BaseHTTPResponse) -> Iterator[bytes]:
    """The body as it arrives. Raises unless the answer says where it ends, and gets there."""
    if "Content-Length" not in answer.headers and not getattr(answer, "chunked", False):
        raise Cut("an answer has no length")
    while block := answer.read1(_BLOCK_BYTES):
        yield block
    if getattr(answer, "length_remaining", None):
        raise Cut("an answer was cut short")


def _json_of(answer: BaseHTTPResponse) -> Report:
    try:
        report = json.loads(answer.read())
    except ValueError:
        raise Cut("an answer was cut short") from None
    if not isinstance(report, dict):
        raise Cut("an answer is no JSON object")
    return report
