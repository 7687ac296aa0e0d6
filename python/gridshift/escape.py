"""Making text safe to print. A source's names may come from anybody."""

import re

# C0 and C1 controls but for the line feed, Unicode's Bidi_Control characters, and its separators.
_UNSAFE = re.compile(r"[\x00-\x09\x0b-\x1f\x7f-\x9f\u061c\u200e\u200f\u2028-\u202e\u2066-\u2069]")


def escape(text: str) -> str:
    """Replaces terminal controls and bidirectional overrides, as the command line does."""
    return _UNSAFE.sub(lambda found: f"\\u{ord(found[0]):04x}", text)
