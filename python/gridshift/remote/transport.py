"""Verified TLS connections to one server, pooled by urllib3."""

from __future__ import annotations

import contextlib
import os
import re
import socket
import ssl
import threading
import time
import urllib.request
from typing import Any
from urllib.parse import unquote, urlsplit

import urllib3
from urllib3.connection import HTTPConnection

from gridshift.errors import RequestRefused

MAX_DOWNLOADS = 6
"""How many files one process reads at once. A cluster limits each user's connections."""
_MAX_IDLE_S = 30
"""Older connections are not used again. After a closed lid they would swallow a call in silence."""
_KEEP_ALIVE = {"TCP_KEEPIDLE": 15, "TCP_KEEPALIVE": 15, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 3}
"""A call that waits on a dead connection fails within 30 s. macOS has the second for the first."""
_LOOPBACK = re.compile(r"localhost|127(\.\d+){3}|::1")


def checked_url(url: object) -> str:
    """`url` in one spelling. Its text is not quoted in errors, since it may hold a secret."""
    with contextlib.suppress(ValueError):
        parts = urlsplit(url if isinstance(url, str) else "")
        has_secret = "@" in parts.netloc or parts.query or parts.fragment
        if parts.scheme == "https" and parts.hostname and parts.port != 0 and not has_secret:
            return f"https://{parts.netloc.lower()}{parts.path.rstrip('/')}"
    raise RequestRefused(
        "a cluster's address is https://HOST:PORT, with no user and no query\n"
        "  A token is never sent over plain HTTP. For a cluster's folder, use gridshift.Client."
    )


def checked_fingerprint(fingerprint: object) -> str | None:
    """The SHA-256 of a certificate as plain hexadecimal digits."""
    if fingerprint is None:
        return None
    digits = str(fingerprint).strip().lower().removeprefix("sha256:").replace(":", "")
    if not re.fullmatch("[0-9a-f]{64}", digits):
        raise RequestRefused(
            "a fingerprint has 64 hexadecimal digits\n"
            "  The cluster's operator finds it with `gridshift status`."
        )
    return digits


def is_distrust(error: BaseException | None) -> bool:
    """Whether `error` says that the server's certificate was rejected."""
    while error is not None:
        is_mismatch = "Fingerprints did not match" in str(error)
        if is_mismatch or isinstance(error, ssl.SSLCertVerificationError):
            return True
        error = error.__cause__ or error.__context__
    return False


class Transport:
    """Sends requests to `url`. It follows no redirect, and repeats nothing.

    A fork must not use its parent's: two processes cannot share a TLS stream.
    """

    def __init__(self, url: str, fingerprint: str | None) -> None:
        self.pid = os.getpid()
        self.downloads = threading.BoundedSemaphore(MAX_DOWNLOADS)
        self._url, self._last_used = url, time.time()
        keep_alive = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)] + [
            (socket.IPPROTO_TCP, getattr(socket, name), value)
            for name, value in _KEEP_ALIVE.items()
            if hasattr(socket, name)
        ]
        options: dict[str, Any] = {
            "maxsize": MAX_DOWNLOADS + 2,
            "socket_options": [*HTTPConnection.default_socket_options, *keep_alive],
            **_trust(fingerprint),
        }
        self._pools = _pools_for(urlsplit(url).hostname or "", options)

    def send(self, method: str, path: str, **options: Any) -> urllib3.BaseHTTPResponse:
        """The answer's head. The caller reads its body, and releases its connection."""
        # Unlike the monotonic clock, this one goes on while the machine sleeps.
        idle_s, self._last_used = time.time() - self._last_used, time.time()
        if idle_s > _MAX_IDLE_S:
            self.drop_idle_connections()
        once = {"retries": False, "redirect": False, "preload_content": False}
        return self._pools.urlopen(method, self._url + path, **once, **options)

    def drop_idle_connections(self) -> None:
        self._pools.clear()


def _trust(fingerprint: str | None) -> dict[str, Any]:
    """The options by which urllib3 checks the server, before it sends anything."""
    if fingerprint is None:
        context = ssl.create_default_context()
        with contextlib.suppress(ImportError):  # On macOS, Python may know no authority without it.
            import certifi

            context.load_verify_locations(certifi.where())
        return {"ssl_context": context, "cert_reqs": "CERT_REQUIRED"}
    # The fingerprint names one certificate, which takes the place of any authority and host name.
    context = urllib3.util.create_urllib3_context(cert_reqs=ssl.CERT_NONE)
    return {"ssl_context": context, "cert_reqs": "CERT_NONE", "assert_fingerprint": fingerprint}


def _pools_for(host: str, options: dict[str, Any]) -> urllib3.PoolManager:
    """Connections to `host`, which are tunnelled through the system's proxy if there is one."""
    proxy = urllib.request.getproxies().get("https")
    if not proxy or _LOOPBACK.fullmatch(host) or urllib.request.proxy_bypass(host):
        return urllib3.PoolManager(**options)
    parsed = urllib3.util.parse_url(proxy if "://" in proxy else f"http://{proxy}")
    if parsed.scheme not in ("http", "https"):
        raise RequestRefused(f"cannot use a {parsed.scheme} proxy\n  Add {host} to NO_PROXY.")
    headers = urllib3.make_headers(proxy_basic_auth=parsed.auth and unquote(parsed.auth))
    return urllib3.ProxyManager(parsed._replace(auth=None).url, proxy_headers=headers, **options)
