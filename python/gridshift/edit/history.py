"""The lines that edits add to a store's `history`, which tell what each has written."""

from __future__ import annotations

import hashlib
import itertools
import json
import re
import threading
from collections.abc import Collection, Hashable, Mapping

from gridshift.edit.placement import Placement
from gridshift.errors import ResultReplaced

_EDIT = re.compile(r"\(edit (\w+) of ([^\n]*)")
_SPAN = re.compile(r"(?:^|, )([^,]+)=(\d+):(\d+)")


class _FinishedEdits(threading.local):
    def __init__(self) -> None:
        self.call_ids = set[str]()


finished_here = _FinishedEdits()
"""The edits that this thread has made. It may replace what they wrote on purpose."""


def describe(placement: Placement, call_id: str) -> str:
    arrays = json.dumps(placement.written + placement.added)
    return f"(edit {call_id} of {_spans(placement)}) in {arrays}"


def call_ids_in(text: str) -> frozenset[str]:
    return frozenset(re.findall(r"\(edit (\w+) of ", text))


def check_undoes_no_edit(placement: Placement, history: str, known: Collection[str]) -> None:
    """Refuses to put values that were copied from the store where an edit has written since.

    The `known` edits came before the copy (journal 2606).
    """
    for call_id, what in _EDIT.findall(history):
        if call_id not in known and _overlaps(placement, what):
            raise ResultReplaced(
                "another call has changed these values since xarray read them from the store\n"
                "  Nothing was written. Open the store again, and repeat the correction."
            )


def is_last_edit_of(placement: Placement, history: str, mark: str) -> bool:
    """Whether the edit with `mark` wrote just the region of `placement`, and none has since."""
    edits = itertools.dropwhile(lambda edit: mark not in edit[1], _EDIT.findall(history))
    own, *later = [what for _, what in edits] or [""]
    is_same = own.startswith(f"{_spans(placement)})")
    return is_same and not any(_overlaps(placement, what) for what in later)


def mark_for_unmarked(line: str) -> str | None:
    """If `line` is that of an edit of 0.7.0, which has no mark, one that puts it in doubt."""
    if not (edit := re.search(r"\(edit (\w+) of ([^()]*)\) ?$", line)):
        return None
    region = {dim: slice(int(start), int(stop)) for dim, start, stop in _SPAN.findall(edit[2])}
    return f"[doubtful {identity_of_region(region)} {edit[1]}]"


def identity_of_region(region: Mapping[Hashable, slice]) -> str:
    """All that tells the repetition of an edit of 0.7.0 (journal 3447)."""
    spans = sorted((str(dim), span.start, span.stop) for dim, span in region.items())
    return f"region{hashlib.sha256(json.dumps(spans).encode()).hexdigest()[:8]}"


def _spans(placement: Placement) -> str:
    return ", ".join(f"{dim}={span.start}:{span.stop}" for dim, span in placement.region.items())


def _overlaps(placement: Placement, described: str) -> bool:
    """Whether the `described` edit wrote any value that `placement` does."""
    spans = {dim: (int(start), int(stop)) for dim, start, stop in _SPAN.findall(described)}
    return any(json.dumps(name) in described for name in placement.written) and all(
        dim not in spans or max(own.start, spans[dim][0]) < min(own.stop, spans[dim][1])
        for dim, own in placement.region.items()
    )
