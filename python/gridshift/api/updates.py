"""What a plan must take from the files as they are now, and not when it was put together."""

from __future__ import annotations

from collections.abc import Collection, Iterable

from gridshift.api import logical_plan
from gridshift.api.logical_plan import Node, Updates


def of_functions(nodes: Iterable[Node], written: Collection[str]) -> Updates:
    """Adds the files that each function names to its fingerprint, but for those `written`."""
    calls = (node for node in logical_plan.with_all_inputs(nodes) if node.op == "function")
    return {node: {"code": node.fields["code"].with_files(written)} for node in calls}
