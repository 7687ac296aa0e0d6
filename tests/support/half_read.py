"""A job of one sub-shuffle that stops once it has read most of its input."""

import contextlib
import json
from pathlib import Path

from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import Held

CHUNKS = 1000


class HalfRead:
    env = {"GRIDSHIFT_TUNING": "max_batch_inputs=10"}  # noqa: RUF012

    def __init__(self, home: Path, reduce=("quantile:0.9",), rows_per_chunk=20):
        chunks = {"time": 4, "lat": rows_per_chunk}
        self.source = write(weather(4 * CHUNKS, (20, 30), freq="h"), home / "in", chunks)
        self.dest = home / "out"
        self.request = Request(reduce=reduce, chunks={"time": "all", "lat": 5, "lon": 10})
        self.arguments = (self.source, self.dest, *self.request)

    @contextlib.contextmanager
    def held(self):
        """Meanwhile, one chunk cannot be read."""
        with Held(chunk_path(self.source, CHUNKS - 1)):
            yield

    @staticmethod
    def is_past_half(status) -> bool:
        return status["bytes_done"] > 0.6 * status["bytes_planned"]

    @staticmethod
    def has_read_most(status) -> bool:
        """For the job of a function, whose progress mostly counts finished tiles."""
        return status["bytes_read"] > 0.6 * status["bytes_planned"]

    def shows_past_half(self, progress: Path) -> bool:
        """Whether the output of `--progress=json` in this file has got so far."""
        *lines, _ = progress.read_text().split("\n") if progress.exists() else [""]
        return any(self.is_past_half(json.loads(line)) for line in lines if "bytes_done" in line)

    def checkpoints(self) -> list[Path]:
        return list(self.dest.glob("__gridshift/*/checkpoints/*/*.index"))

    def check(self):
        self.request.check(self.source, self.dest)
        assert not list(self.dest.glob("__gridshift/*/checkpoints"))

    def check_resumed(self, status):
        """Checks the result of a second job, which must have read less than half of the input."""
        assert status["input_chunks"] < CHUNKS / 2
        self.check()
