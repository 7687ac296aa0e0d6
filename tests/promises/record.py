"""The recorded history: one file for each observer, with one line of JSON for each event."""

import collections
import json
import socket
import threading
import time
import uuid
from collections.abc import Iterable
from pathlib import Path


class Recorder:
    """Stamps events with this machine's clock. Only the driver's machine needs a steady one."""

    def __init__(self, folder: Path, observer: str):
        self.folder = folder
        folder.mkdir(parents=True, exist_ok=True)
        self._path = folder / f"{observer}-{socket.gethostname()}-{uuid.uuid4().hex[:8]}.jsonl"
        self._lock = threading.Lock()

    def __call__(self, kind: str, **facts) -> dict:
        event = {"kind": kind, "at": time.time(), **facts}
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(event) + "\n")
        return event


class Record:
    def __init__(self, events: Iterable[dict]):
        self.events = sorted(events, key=lambda event: event["at"])
        self._index = collections.defaultdict(list)
        for event in self.events:
            for dest in {None, event.get("dest")}:
                self._index[event["kind"], dest].append(event)

    @classmethod
    def load(cls, *folders: Path) -> "Record":
        texts = (path.read_text() for folder in folders for path in folder.rglob("*.jsonl"))
        # What follows the last newline was cut short, by a power loss or by this very read.
        return cls(json.loads(line) for text in texts for line in text.split("\n")[:-1])

    def all(self, kind: str, **facts) -> list[dict]:
        events = self._index[kind, facts.get("dest")]
        return [event for event in events if all(event[name] == facts[name] for name in facts)]

    def histories(self) -> list[list[dict]]:
        """For each job, the commands that reported its status."""
        calls = collections.defaultdict(list)
        for call in self.all("call"):
            if "id" in call["report"]:
                calls[call["report"]["id"]].append(call)
        return list(calls.values())
