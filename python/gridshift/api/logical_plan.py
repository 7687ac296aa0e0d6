"""The graph behind a lazy array, and its form as the logical plan that the engine runs.

docs/reference.md describes the JSON format.
"""

from __future__ import annotations

import base64
import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from gridshift.errors import RequestRefused

VERSION = 3
"""The version of the format that this module writes."""
REVISION = 1
"""The engine's `LogicalPlan::REVISION`: which release's positions and weights a plan has."""
NOTE = "_note"
"""The key of a node's field that only Python reads, and that is left out of the plan."""


@dataclass(frozen=True, eq=False)
class Opened:
    """A source's address, and what `describe` said of each of its variables."""

    address: str
    variables: Mapping[str, Mapping[str, Any]]
    left_out: Mapping[str, str]
    """The variables that cannot be read, each with the reason."""
    omitted: Mapping[str, str]
    """The groups and coordinates that belong to no variable, each with the reason."""


@dataclass(frozen=True)
class Deferred:
    """A field whose value is worked out each time that a plan is written."""

    value: Callable[[], Any]


@dataclass(frozen=True, eq=False)
class Node:
    """One operator of a logical plan, with the nodes that it reads."""

    op: str
    fields: Mapping[str, Any]
    """Fields that are None are left out, and get the engine's defaults."""
    inputs: tuple[Node, ...] = ()
    cell_methods: str = ""
    """For a literal, the attribute of that name, which says how its values were computed."""
    is_finite: bool = False
    """For a literal, whether it is known to hold no infinity."""
    attachments: Sequence[bytes] = field(default=(), repr=False)
    """For a large literal, its compressed chunks."""
    opened: Opened | None = None
    """For a scan, what its source was like when it was opened."""
    intervals: Mapping[str, Any] | None = None
    """For the labels of bins, the interval of pandas that each text stands for."""
    encodings: Mapping[str | None, Mapping[str, Any]] | None = None
    """The `encoding` that the user has given the values (None) or some coordinates."""
    has_sorted_levels: bool = False
    """For the index of a stacked dimension, whether `set_index` has made it, and not `stack`."""
    label_notes: Mapping[str, str] = field(default_factory=dict)
    """For some coordinates, what the engine does not know of them. See `label_notes.py`."""
    carried: Mapping[str, Any] = field(default_factory=dict)
    """The coordinates that are assigned here, and that the plan lacks. See `carried.py`."""
    may_carry: bool = field(init=False, default=False)
    """Whether it or any node that it reads has such a coordinate."""

    def __post_init__(self) -> None:
        if self.carried or any(own.may_carry for own in self.inputs):
            object.__setattr__(self, "may_carry", True)

    def then(self, op: str, **fields: Any) -> Node:
        """An operator that reads only this one."""
        return Node(op, fields, (self,))

    def function(self) -> str | None:
        """The function of a series, the reduction of an aggregate, or the last one of a map."""
        if self.op == "series":
            own = self.fields["function"]
            kind: str = own if isinstance(own, str) else next(iter(own)).removesuffix("_up_to")
            return own[kind]["reduction"] if kind == "rolling" else kind
        if self.op == "map":
            name: str = self.fields["expr"][-1].get("call", ["positive"])[0]
            return name
        return self.fields["functions"][0]["name"] if self.op == "aggregate" else None

    def value_inputs(self) -> list[Node]:
        """The inputs of a map that are arguments of its last function, but for a condition."""
        *_, last = expr = self.fields["expr"]
        arguments = [expr[at] for at in last["call"][1]] if "call" in last else [last]
        values = {"where": arguments[1:], "mask": arguments[:1]}.get(
            self.function() or "", arguments
        )
        return [self.inputs[value["input"]] for value in values if "input" in value]

    def scanning(self, variables: Sequence[str]) -> Node:
        """The same chain of operators on other variables."""
        if self.op == "scan":
            return replace(self, fields={**self.fields, "variables": list(variables)})
        return replace(self, inputs=(self.inputs[0].scanning(variables), *self.inputs[1:]))

    def with_scan_fields(self, **fields: Any) -> Node:
        """The same chain of operators on a scan that also has these `fields`."""
        if self.op == "scan":
            return replace(self, fields={**self.fields, **fields})
        first, changed = self.inputs[0], self.inputs[0].with_scan_fields(**fields)
        inputs = (changed if node is first else node for node in self.inputs)
        return replace(self, inputs=tuple(inputs))


Units = Mapping[Node, Mapping[str, str]]
"""For some scans, the units that their variables must have."""


def with_all_inputs(nodes: Iterable[Node]) -> set[Node]:
    """`nodes`, and all that they read."""
    pending, seen = list(nodes), set()
    while pending:
        if (node := pending.pop()) not in seen:
            seen.add(node)
            pending += node.inputs
    return seen


def operators(
    nodes: Sequence[Node],
    units: Units | None = None,
    merges_calls: bool = False,
    with_attachments: bool = True,
) -> tuple[list[dict[str, Any]], list[int]]:
    """The distinct operators that `nodes` need, in order, and the index of each node.

    Only a job needs the plan with its attachments: the values of its large literals.
    """
    attachments: dict[int, Sequence[bytes]] = {}
    by_text: dict[str, int] = {}
    by_node: dict[Node, int] = {}
    calls: dict[str, list[int]] = {}

    def add(operator: dict[str, Any]) -> int:
        text = json.dumps(operator, default=_plain_value)
        if operator["op"] == "function" and not merges_calls:
            # A function may be random, so equal calls stay apart (journal 3486). Each has a `code`.
            equal = calls.setdefault(text, [])
            equal += {id(operator["code"])} - {*equal}
            if number := equal.index(id(operator["code"])):
                repeated = json.loads(text)
                repeated["code"]["fingerprint"] += f"#{number}"
                text = json.dumps(repeated)
        return by_text.setdefault(text, len(by_text))

    def index(node: Node) -> int:
        if node not in by_node:
            inputs = [index(earlier) for earlier in node.inputs]
            operator = _operator(node.op, node.fields)
            if units and units.get(node):
                operator["units"] = units[node]
            if inputs:
                is_unary = node.op in ("select", "rechunk", "series", "pick")
                operator |= {"input": inputs[0]} if is_unary else {"inputs": inputs}
            by_node[node] = add(operator)
            if node.attachments and with_attachments:
                attachments[by_node[node]] = node.attachments
        return by_node[node]

    try:
        indices = [index(node) for node in nodes]
    except RecursionError:
        raise RequestRefused("this has too many steps\n  Store a part of it first.") from None
    listed = [json.loads(text) for text in by_text]
    for place, data in attachments.items():
        texts = [base64.b64encode(chunk).decode() for chunk in data]
        listed[place]["values"]["attached"]["data"] = texts
    return listed, indices


def to_json(
    outputs: Sequence[tuple[Node, Mapping[str, Any]]],
    units: Units | None = None,
    with_attachments: bool = True,
    **options: Any,
) -> str:
    """The plan that writes `outputs`, each of which is a node with its `name` and `group`."""
    needed, indices = operators([node for node, _ in outputs], units, False, with_attachments)
    written = [
        {"input": index} | {key: value for key, value in fields.items() if value}
        for index, (_, fields) in zip(indices, outputs, strict=True)
    ]
    write = _operator("write", {"outputs": written, **options})
    return json.dumps({"version": VERSION, "revision": REVISION, "operators": [*needed, write]})


def _operator(op: str, fields: Mapping[str, Any]) -> dict[str, Any]:
    given = {name: value for name, value in fields.items() if value is not None and name != NOTE}
    return {"op": op} | given


def _plain_value(value: Any) -> Any:
    """Lets `json` write NumPy's scalars, as in `ddof=np.int64(1)`, and deferred fields."""
    if isinstance(value, Deferred):
        return value.value()
    if not isinstance(value, np.number):
        raise RequestRefused(f"{value!r} is neither a number nor text")
    return value.item()
