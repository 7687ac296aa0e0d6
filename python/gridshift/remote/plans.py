"""Plans as the bodies of calls. The chunks of large operands travel only when a job needs them."""

from __future__ import annotations

import base64
import json
from typing import Any


def body_of(**fields: Any) -> bytes:
    """The JSON of `fields`, without those that are None."""
    given = {name: value for name, value in fields.items() if value is not None}
    return json.dumps(given, separators=(",", ":")).encode()


def drop_values(plan: Any) -> bool:
    """Takes the chunks of its operands' values out of `plan`, and says whether there were any."""
    literals = (node for node in plan.get("operators", ()) if node["op"] == "literal")
    attached = [node["values"]["attached"] for node in literals if "attached" in node["values"]]
    for values in attached:
        values.pop("data", None)
    return bool(attached)


def take_attachments(part: Any) -> list[bytes]:
    """Takes the chunks of all attached arrays out of a `part` of a plan, and gives each once."""
    texts: dict[str, None] = {}
    pending = [part]
    while pending:
        if isinstance(found := pending.pop(), list):
            pending += found
        elif isinstance(found, dict):
            if isinstance(attached := found.get("attached"), dict) and "hashes" in attached:
                texts |= dict.fromkeys(attached.pop("data", ()))
            pending += found.values()
    return [base64.b64decode(text) for text in texts]
