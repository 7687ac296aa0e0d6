"""Fetches the status page over HTTP, or opens it in a real browser."""

import contextlib
import http.client
import json
import os
import shutil
from urllib.parse import urlsplit


def get(address: str, path: str, key=None, method="GET") -> tuple[int, str]:
    """One request to a node's `HOST:PORT`."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request(method, path, headers={"Authorization": f"Bearer {key}"} if key else {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def ask(page: str, path: str):
    """The data that the page at this address fetches, or None if access is denied."""
    parts = urlsplit(page)
    status, body = get(parts.netloc, path, parts.fragment)
    return json.loads(body) if status == 200 else None


def chromium() -> str | None:
    return os.environ.get("CHROMIUM") or shutil.which("chromium")


@contextlib.contextmanager
def browser():
    from playwright.sync_api import sync_playwright  # Slow to import.

    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium(), args=["--disable-quic"])
