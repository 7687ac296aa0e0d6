"""Runs the probe `distant-store`, an S3 server on loopback that behaves like a distant one."""

import contextlib
import json
import os
import subprocess
from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

from support import ROOT
from support.servers.s3 import client_env

BUCKET = "archive"
PROGRAM = Path(os.environ.get("DISTANT_STORE_BINARY", ROOT / "target/release/distant-store"))


class Exchange(NamedTuple):
    """A request and its reply. The times are those of `time.time`."""

    began: float
    ended: float
    method: str
    target: str
    status: int
    body_bytes: int
    # Less than `body_bytes` if the client left.
    sent_bytes: int

    @property
    def is_refused(self) -> bool:
        return self.status == 503


class DistantStore(contextlib.AbstractContextManager):
    def __init__(self, *options: str):
        if not PROGRAM.exists():
            raise SystemExit(f"{PROGRAM} is missing. Run `make probes`.")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = subprocess.Popen([PROGRAM, *options], **pipes)
        self._ports = json.loads(self.process.stdout.readline())
        self._log: list[Exchange] = []

    def env(self, slow_link: int = 0) -> dict[str, str]:
        """The environment of a client. Slow links are numbered from 1."""
        return client_env(f"http://127.0.0.1:{self._ports[slow_link]}")

    def log(self, since: float = 0) -> list[Exchange]:
        """The requests that began after `since`, and have ended."""
        print(file=self.process.stdin, flush=True)
        self._log += map(Exchange._make, json.loads(self.process.stdout.readline()))
        return [exchange for exchange in self._log if exchange.began >= since]

    def __exit__(self, *_):
        self.process.communicate()


def list_objects(metadata: Path, chunks: dict[str, Path], near: Container[str] = ()) -> str:
    """Returns the option that serves the files under `metadata`, and `chunks` by their keys, as
    `s3://archive/NAME` for any NAME. The keys in `near` are served without delay."""
    files = {
        str(path.relative_to(metadata)): path for path in metadata.rglob("*") if path.is_file()
    }
    with (path := metadata.with_suffix(".objects")).open("w") as lines:
        for key, file in (files | chunks).items():
            print(key, file, *["near"] * (key in near), sep="\t", file=lines)
    return f"--objects={path}"
