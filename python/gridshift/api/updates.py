"""What a plan must take from the files as they are now, and not when it was put together."""

from __future__ import annotations

from collections.abc import Collection, Iterable
from typing import Any

from gridshift.api import logical_plan
from gridshift.api.logical_plan import Node, Updates
from gridshift.result.store import planned_objects


def of_functions(nodes: Iterable[Node], written: Collection[str]) -> Updates:
    """Adds the files that each function names to its fingerprint, but for those `written`."""
    calls = (node for node in logical_plan.with_all_inputs(nodes) if node.op == "function")
    return {node: [{"code": node.fields["code"].with_files(written)}] for node in calls}


def of_grown_sources(nodes: Iterable[Node]) -> Updates:
    """Cuts the files of an xarray object to the labels that it has, if they have others by now.

    It may be a selection that kept all there was (journal 796). A source that is unchanged gets no
    selects, so its plan is that of its path.
    """
    by_address: dict[str, list[Node]] = {}
    for node in logical_plan.with_all_inputs(nodes):
        if node.extent and node.opened:
            by_address.setdefault(node.opened.address, []).append(node)
    updates: dict[Node, list[dict[str, Any]]] = {}
    for address, scans in by_address.items():
        outputs = [(scan, {"group": f"scan{number}"}) for number, scan in enumerate(scans)]
        plan = logical_plan.to_json(outputs, layout="rectilinear")
        for scan, digests in zip(scans, planned_objects(address, plan)[1], strict=True):
            updates[scan] = [{}]
            for dim, (length, digest) in (scan.extent or {}).items():
                if digests.get(dim) != digest:
                    selectors = {"indices": [0, length]}, {"digest": digest}
                    updates[scan] += [{"dim": dim, "by": by} for by in selectors]
    return updates
