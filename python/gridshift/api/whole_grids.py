"""Finds the grids from which an array's rows and columns were picked (journal 2650)."""

from __future__ import annotations

import contextlib
from collections.abc import Collection, Iterable
from dataclasses import replace

from gridshift.api.cell_bounds import grid_variables
from gridshift.api.computation import Computation, template_of
from gridshift.api.logical_plan import Node
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.weights.grids import Grid


def grid_of(array: Computation, described: str) -> Grid:
    """The grid of `array`, which knows those of the sources that it may be a part of."""
    grid, wholes = Grid.of(grid_variables(array), described), []
    nodes = _since_last_new_grid((own.node for own in array._variables.values()), grid.sizes)
    if any(node.op in ("take", "concat") for node in nodes):
        scans = {(node.opened, *_dims_of(node)): node for node in nodes if node.opened}
        for scan in scans.values() if grid.is_uneven() else ():
            with contextlib.suppress(RequestRefused):  # A later step may mend its coordinates.
                template = template_of(Variable(array._source, scan, "", ()))
                wholes.append(Grid.of(grid_variables(template), described))
    return replace(grid, wholes=tuple(wholes))


def _dims_of(scan: Node) -> list[str]:
    assert scan.opened
    return list(scan.opened.variables[scan.fields["variables"][0]]["dims"])


def _since_last_new_grid(nodes: Iterable[Node], dims: Collection[str]) -> set[Node]:
    """`nodes` and what they read, as far back as a step that makes new cells along `dims`."""
    pending, seen = list(nodes), set()
    while pending:
        if (node := pending.pop()) not in seen:
            seen.add(node)
            made = {dim for matrix in node.fields.get("matrices", ()) for dim, _ in matrix["to"]}
            pending += (
                node.inputs if made.union(node.fields.get("over", ())).isdisjoint(dims) else ()
            )
    return seen
