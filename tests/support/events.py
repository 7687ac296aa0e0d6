"""Reads a node's typed events (crates/events) from its log, in the text or the JSON format."""

import json
import re
from pathlib import Path

from support.binary import ROOT

KINDS = set(re.findall(r'=> [A-Z]+, "(\w+)"', (ROOT / "crates/events/src/event.rs").read_text()))
TEXT_FIELD = re.compile(r'(\w+)=("(?:[^"\\]|\\.)*"|\S+)')


def log_filter(kind: str) -> str:
    """The value of GRIDSHIFT_LOG or --log that selects the events of this kind."""
    return f"gridshift_events::{_known(kind)}=debug"


def read_events(log: Path, kind: str) -> list[dict]:
    """The fields of each event of this kind. A last line that is still being written is ignored."""
    target = f"gridshift_events::{_known(kind)}"
    *lines, _ = log.read_text().split("\n")
    events = (_fields(line) for line in lines if target in line)
    return [event for event in events if event.get("event") == kind]


def _known(kind: str) -> str:
    """Without this check, a test that expects no such event would pass after a rename."""
    assert kind in KINDS, f"there is no event {kind}"
    return kind


def _fields(line: str) -> dict:
    if line.startswith("{"):
        return json.loads(line)["fields"]
    return {name: _value(text) for name, text in TEXT_FIELD.findall(line)}


def _value(text: str):
    try:
        return json.loads(text)
    except ValueError:  # The name of a cause, or a string with an escape that only Rust has.
        return text.strip('"')
