"""One chain of operators for the variables of a Dataset that have been through the same steps.

A plan has room for a few hundred operators, and an archive may have a hundred variables. The plan
is then also the one that the command line makes of the same request.
"""

from __future__ import annotations

from collections.abc import Hashable, Sequence

from gridshift.api.logical_plan import NOTE, Node

_OF_EACH_ARRAY = ("select", "take", "rechunk", "relabel", "series", "aggregate", "sparse_weights")
"""The operators that apply to each array of their first input."""


def signature(node: Node) -> Hashable | None:
    """What is equal for two chains that differ only in the variable that they scan.

    None if `node` ends no such chain.
    """
    steps = []
    while node.op in _OF_EACH_ARRAY and (node.op != "aggregate" or not node.inputs[1:]):
        steps.append((node.op, _text_of(node), node.inputs[1:]))
        node = node.inputs[0]
    return (*steps, _text_of(node), node.opened) if node.op == "scan" else None


def combined(nodes: Sequence[Node]) -> Node:
    """The chain that yields the arrays of all `nodes`, which have one signature."""
    return nodes[0].scanning(
        [name for node in nodes for name in _scan_of(node).fields["variables"]]
    )


def _scan_of(node: Node) -> Node:
    while node.inputs:
        node = node.inputs[0]
    return node


def _text_of(node: Node) -> str:
    return repr(
        {key: field for key, field in node.fields.items() if key not in ("variables", NOTE)}
    )
