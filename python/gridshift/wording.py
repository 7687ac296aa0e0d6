"""Puts the engine's messages, which are written for the command line, into Python's words."""

from __future__ import annotations

import re
from collections.abc import Callable

OPTION_WORDS = {
    "var": "ds[...]",
    "sel": "sel",
    "isel": "isel",
    "chunks": "chunk",
    "by": "resample",
    "over": "dim",
    "reduce": "reduction",
    "ddof": "ddof",
    "min_count": "min_count",
    "codec": "codec",
    "layout": "layout",
    "encoding": "encoding",
    "absent_chunks_fill": 'absent_chunks="fill" to gridshift.source',
    "valid_range_apply": 'valid_range="apply" to gridshift.source',
    "valid_range_ignore": 'valid_range="ignore"',
    "extra_bytes_padding": 'extra_bytes="padding" to gridshift.source',
    "old_result_checked": 'old_result="checked" to gridshift.source',
}
"""The options of a request, by the keys that messages have for them (crates/failure)."""


def _literal(text: str, is_date: bool = False) -> str:
    is_number = not is_date and re.fullmatch(r"-?\d+(\.\d+)?", text)
    return "None" if not text else text if is_number else f'"{text}"'


def _call(found: re.Match[str]) -> str:
    """`sel lat=60..50` as `sel(lat=slice(60, 50))`."""
    method, dim, given = found.groups()
    is_date = method == "sel" and bool(re.search(r"from \d+-\d\d-\d\d", found.string))
    ends = [_literal(end, is_date) for end in given.split(":" if method == "isel" else "..")]
    return f"{method}({dim}={ends[0] if len(ends) == 1 else f'slice({ends[0]}, {ends[1]})'})"


def _keyword(found: re.Match[str]) -> str:
    """`--scratch-budget 9GiB` as `scratch_budget="9GiB"`."""
    name, value = found[1].replace("-", "_"), found[2]
    return f"{name}={_literal(value)}" if value else f"`{name}`"


_KEYWORDS = "memory|scratch-budget|scratch|local-cache|threads|nodes|codec|cluster|trace"
_REWORDINGS: list[tuple[str, str | Callable[[re.Match[str]], str]]] = [
    (r"^(i?sel|chunk) ([^\s=]+)=(\S*)(?=: )", _call),
    (r"^cannot run this plan: operator \d+: |^reduction |; write it as in \S+$", ""),
    (r"give FIRST\.\.LAST in", "give the ends of the slice in"),
    (r"choose START below STOP within 0:(\d+)", r"choose indices from 0 to just below \1"),
    (r"^unexpected argument '--(\S+)' found", r"there is no option `\1`"),
    (r"'--([a-z-]+) <\w+>'", r"--\1"),
    (r"\n  As a command: .*", ""),
    (r"(?<!\S)--time-(gaps|overlaps) (allow|recurring)", r'time_\1="\2" to gridshift.source'),
    (r"(?<!\S)--update\b", 'mode="update"'),
    (r"(?<!\S)--allow-loss\b", "allow_loss=True"),
    (r"(?<!\S)--overwrite\b", 'mode="w"'),
    (rf"(?<!\S)--({_KEYWORDS})\b(?: (\d\w+))?", _keyword),
    (r"(?<!\S)--chunks\b", "chunks"),
    (r", or give a longer --patience", ""),
    (r"Give the DEST of a `gridshift run`", "Give a store that to_zarr has written"),
    (r"`gridshift status` lists", "Client.jobs() lists"),
    (r"(?<= )DEST(?![\w/])", "store"),
]


def in_pythons_words(message: str) -> str:
    """`message` with keywords and calls in place of flags."""
    for pattern, replacement in _REWORDINGS:
        message = re.sub(pattern, replacement, message)
    return message
