"""Refusing a request that rests on units which its source no longer has (journal 972)."""

from __future__ import annotations

import functools
from collections.abc import Collection
from typing import Any

from gridshift import engine
from gridshift.api.logical_plan import Node
from gridshift.errors import RequestRefused
from gridshift.escape import escape


def check_have_their_units(nodes: Collection[Node]) -> None:
    """Refuses `nodes` if they may rest on a unit or a type that has changed since it was seen.

    An index converts its thresholds by the units, and a function is given them and tried on the
    types. The engine reads both afresh for every other step.
    """
    if not any(map(_may_rest_on_units, nodes)):
        return
    # The job itself judges extra bytes and overlaps.
    options: dict[str, Any] = {"no_dates": True, "extra_bytes": "padding", "time_overlaps": "allow"}
    describe = functools.cache(lambda address: engine.ask("describe", address, **options))
    for node in nodes:
        if node.opened is None:
            continue
        present = describe(node.opened.address)["variables"]
        for name in present.keys() & set(node.fields["variables"]):
            for key, what in (("units", "units"), ("dtype", "type")):
                before, now = node.opened.variables[name].get(key), present[name].get(key)
                if before != now:
                    change = f"{name} has changed its {what} from {before} to {now}"
                    raise RequestRefused(
                        f"{escape(change)} since {node.opened.address} was opened\n"
                        "  Open the source again, and make the request anew."
                    )


def required_units(nodes: Collection[Node]) -> dict[Node, dict[str, str]]:
    """For each scan among `nodes`, the units that a saved plan must find (journal 983)."""
    if not any(map(_may_rest_on_units, nodes)):
        return {}
    return {
        node: {
            name: units
            for name in node.fields["variables"]
            if (units := node.opened.variables[name].get("units"))
        }
        for node in nodes
        if node.opened
    }


def _may_rest_on_units(node: Node) -> bool:
    change = node.fields.get("change")
    attributes = (change if isinstance(change, dict) else node.fields).get("attributes")
    return node.op == "function" or "units" in (attributes or ())
