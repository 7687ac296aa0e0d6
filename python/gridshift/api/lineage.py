"""Tells from the graph alone that two arrays have the same labels, which saves asking the engine.

A wrong guess gives no wrong answer: the engine refuses operands whose labels differ.
"""

from __future__ import annotations

from collections.abc import Hashable, Sequence

from gridshift.api.logical_plan import Node

Lineage = frozenset[Hashable]
"""The ways in which some labels were made. It is empty if there are no labels."""

_KEEP_LABELS = ("map", "rechunk", "series", "pick")
_ONLY_REORDER = ("transpose", "reorder", "attributes")


def have_a_common_lineage(nodes: Sequence[Node], dim: str) -> bool:
    """Whether those of `nodes` that have labels along `dim` got them in the same way."""
    known: dict[Node, Lineage] = {}

    def lineage(node: Node) -> Lineage:
        if node not in known:
            known[node] = _after(node, dim, frozenset().union(*map(lineage, _givers(node))))
        return known[node]

    try:
        labelled = [ways for ways in map(lineage, nodes) if ways]
    except RecursionError:  # The request will be refused for its length.
        return True
    return not labelled or bool(frozenset.intersection(*labelled))


def _givers(node: Node) -> Sequence[Node]:
    """The inputs whose labels `node` has, unless it changes them."""
    if node.op in ("relabel", "lookup") or node.fields.get("keeps_quantity"):
        return node.inputs[:1]
    return node.inputs


def _after(node: Node, dim: str, before: Lineage) -> Lineage:
    """The lineage of the labels of `dim` after `node`."""
    fields, change = node.fields, node.fields.get("change")
    step: Hashable = node
    match node.op:
        case "scan" if node.opened:
            step = node.opened.address, repr(fields.get("pinned"))
        case "literal" if dim not in fields["coordinates"]:
            return before
        case "select" if fields["dim"] != dim or "digest" in fields["by"]:
            return before
        case "take" | "lookup" | "concat" if dim not in (
            fields["dim"],
            fields.get("on"),
            *fields.get("positions", ()),
        ):
            return before
        case "select" | "take":
            step = repr(fields), before
        case "aggregate" if dim not in fields["over"] and before:
            return before
        case "aggregate" if dim in fields["over"]:
            step = repr(fields["grouping"]), repr(fields.get("blocks")), before
        case "relabel" if isinstance(change, dict):
            if repr(dim) not in repr(change) or change.keys() & _ONLY_REORDER:
                return before
        case "relabel" if change != "share":
            return before
        case op if op in _KEEP_LABELS and not fields.get("by_position"):
            return before
    return frozenset([step])
