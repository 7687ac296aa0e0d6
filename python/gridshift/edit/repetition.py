"""Applies an edit once for each call that returns, where twice would do harm (journal 2330).

Such an edit ends its line of `history` with a mark. A call returns only once it has replaced a mark
by its own id. So the repetition of a killed call takes that call's mark and writes nothing, and a
call whose mark another has taken writes again.
"""

from __future__ import annotations

import re
import time

from gridshift.edit.patch import Patch
from gridshift.edit.target import Target

_MAX_REPORTING_S = 10
"""How long a call that is running is given to replace its mark."""


def mark(identity: str, call_id: str) -> str:
    return f"[unreported {identity} {call_id}]"


def find_mark(target: Target, identity: str) -> str | None:
    """A mark in `target` whose identity matches the regular expression `identity`."""
    found = re.search(rf"\[(unreported|abandoned|doubtful) {identity} \w+\]", target.root)
    return found[0] if found else None


def is_left(target: Target, found: str) -> bool:
    """Whether the mark that was `found` stays for so long that its call must have ended."""
    for _ in range(_MAX_REPORTING_S if found.startswith("[unreported") else 0):
        time.sleep(1)
        if found not in Target.open(target.location).root:
            return False
    return True


def take_mark(target: Target, taken: str, replacement: str) -> Target:
    """Replaces the mark `taken` unless it is gone, and returns the store's state afterwards."""

    def replace(patch: Patch) -> None:
        with patch.root_attributes(target.zarr_format) as attrs:
            if taken in str(attrs.get("history")):
                attrs["history"] = attrs["history"].replace(taken, replacement)

    return target.changed(replace, f"gridshift: note that {taken} is {replacement}")
