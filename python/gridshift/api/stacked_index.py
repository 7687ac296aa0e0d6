"""The index of a stacked dimension (journal 1603).

No store can hold a MultiIndex, so such a dimension has only the coordinates that are its levels.
The graph says which those are.
"""

from __future__ import annotations

import collections
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.computation import template_of
from gridshift.api.logical_plan import Node
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


def with_stacked_index(like: Any, dim: str, variables: Iterable[Variable]) -> Any:
    """The xarray object `like`, with the MultiIndex that `variables` have along `dim`, if any."""
    having = [variable for variable in variables if dim in variable.dims]
    stack, names = stack_of([variable.node for variable in having], dim)
    along = {name for name, labels in like.coords.variables.items() if labels.dims == (dim,)}
    if not stack or dim in like.coords or not {*names.values()} <= along:
        return like
    # `unstack` puts labels in the order of their levels, which is the one that they once had.
    labels = {name: like[name].variable.to_index() for name in names.values()}
    once: dict[str, pd.Index] = {}
    for stack, later_names in _stacks_of([variable.node for variable in having], dim):
        before = template_of(Variable(having[0].source, stack, "", ()))
        for old, new in later_names.items():  # As in pandas, joined levels that differ are sorted.
            level = before[old].to_index()
            level = level.unique().sort_values() if stack.has_sorted_levels else level
            once[new] = once.get(new, level).union(level)
    levels = [once[name].append(labels[name]).unique() for name in labels]
    codes = [*map(pd.Index.get_indexer, levels, labels.values())]
    index = pd.MultiIndex(levels, codes, names=[*labels])
    coordinates = xr.Coordinates.from_pandas_multiindex(index, dim)
    for name in labels:
        coordinates.variables[name].attrs = like[name].attrs
    return like.drop_vars(labels).assign_coords(coordinates)


def check_stacks_agree(variables: Iterable[Variable], excluded: Collection[str] = ()) -> None:
    """Refuses `variables` whose stacked dimensions have other cells, or another order of them.

    xarray aligns those by their MultiIndex. Here they would be put together by position.
    """
    having = collections.defaultdict(list)
    for variable in variables:
        for dim in {*variable.dims}.difference(excluded):
            having[dim].append(variable)
    for dim, along in having.items():
        if len(along) < 2 or not stack_of([variable.node for variable in along], dim)[0]:
            continue
        first: dict[str, xr.Variable] = {}
        for variable in along:
            levels = stack_of([variable.node], dim)[1].values()
            labels = template_of(variable).coords.variables if levels else {}
            for level in labels.keys() & levels:
                check_same_cells(dim, first.setdefault(level, labels[level]), labels[level])


def check_same_cells(dim: str, ours: xr.Variable, theirs: xr.Variable) -> None:
    """Refuses two arrays that differ in the labels of a level of the stacked dimension `dim`."""
    if not np.array_equal(ours, theirs, equal_nan=ours.dtype.kind == theirs.dtype.kind == "f"):
        raise RequestRefused(
            f"an array does not match the others: it has different cells along {dim}\n"
            "  Align them first, and stack them afterwards."
        )


def stack_of(nodes: Sequence[Node], dim: str) -> tuple[Node | None, dict[str, str]]:
    """The node that has made the index of `dim`, and the name that `nodes` have for each level."""
    return next(_stacks_of(nodes, dim), (None, {}))


def _stacks_of(nodes: Sequence[Node], dim: str) -> Iterator[tuple[Node, dict[str, str]]]:
    seen: set[tuple[Node, str]] = set()
    pending: list[tuple[Node, str, Mapping[str, str]]] = [(node, dim, {}) for node in nodes]
    while pending:
        node, name, later_names = pending.pop()
        if (
            node.op == "take"
            and node.fields["dim"] == name
            and name not in node.fields["positions"]
        ):
            continue  # The dimension is made here. An earlier one of its name was another.
        match node.fields.get("change"):
            case {"index": {"dim": stacked, "levels": levels}} if stacked == name:
                yield node, {level: later_names.get(level, level) for level in levels}
                continue
            case {"drop": names} | {"assign": names} if name in names:
                continue
            case {"rename": names}:
                name = next((old for old in names if names[old] == name), name)
                renamed = {old: later_names.get(new, new) for old, new in names.items()}
                later_names = {**later_names, **renamed}
        if (node, name) not in seen:
            seen.add((node, name))
            pending += [(earlier, name, later_names) for earlier in node.inputs]
