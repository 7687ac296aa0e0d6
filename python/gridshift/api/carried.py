"""Coordinates that are data: lazy ones, and those that are too large for a plan (journal 4481).

The planner does not know them. A node notes one where it is assigned, and it is *carried* through
the later nodes here. It is sent, or computed, only if it reaches a result or is asked for.
"""

from __future__ import annotations

import functools
import hashlib
import json
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
import xarray as xr
from xarray.core import indexing

from gridshift.api import operands
from gridshift.api.logical_plan import NOTE, Node, operators
from gridshift.api.take import Take, positions_of
from gridshift.api.variable import DUMMY_DIM, Aggregate, Variable, in_one_source
from gridshift.errors import RequestRefused

_KEEP_POSITIONS = {"series", "rechunk", "pick", "map"}
_KEEP_COORDINATES = {"reorder", "expand", "index", "share", "attributes", "drop_attributes"}


@dataclass(frozen=True, eq=False)
class Carried:
    """One coordinate of a node."""

    dims: tuple[str, ...]
    dtype: np.dtype[Any]
    attrs: Mapping[Any, Any]
    origin: np.ndarray | Variable
    """Its values in memory, or a lazy array without coordinates."""
    origin_dims: tuple[str, ...]
    steps: tuple[Callable[[Variable], Variable], ...] = ()
    """What the engine must still do to `origin`."""
    lost_in: str | None = None
    """The operator that has moved its elements in a way that is not followed here."""
    history: tuple[Any, ...] = field(default_factory=lambda: (object(),))
    """Equal for two coordinates of one origin that have had the same steps since."""

    @property
    def in_memory(self) -> np.ndarray | None:
        """Its values, unless they must be computed."""
        return self.origin if isinstance(self.origin, np.ndarray) and not self.steps else None

    def equals(self, other: xr.Variable) -> bool:
        """Whether it is in memory, and has the values of `other` once both are broadcast."""
        ours: Any = None if self.in_memory is None else xr.Variable(self.dims, self.in_memory)
        return ours is not None and bool(ours.broadcast_equals(other))

    @functools.cached_property
    def _first(self) -> Variable:
        if isinstance(self.origin, Variable):
            return self.origin
        return operands.list_of(self.origin, self.origin_dims).squeezed([DUMMY_DIM])

    def variable(self, host: Variable) -> Variable:
        """The lazy array of its values, without coordinates. `host` is the array that has it."""
        variable = in_one_source([host, self._first])[1]
        for step in self.steps:
            variable = step(variable)
        attributes = {key: value for key, value in self.attrs.items() if isinstance(value, str)}
        return replace(variable, dims=self.dims).with_quantity(None, attributes)

    def _after(self, node: Node, dims: Collection[str], step: Any, **changes: Any) -> Carried:
        fields = {key: value for key, value in node.fields.items() if key != "functions"}
        history = (*self.history, node.op, repr(fields))
        return replace(self, dims=(*dims,), steps=(*self.steps, step), history=history, **changes)

    def _indexed(self, node: Node, indexers: Mapping[str, Any], step: Any, dims: Any) -> Carried:
        """Like `_after`, for a selection by position. NumPy makes it of values in memory."""
        moved = self._after(node, dims, step)
        if self.in_memory is None:
            return moved
        values = xr.Variable(self.dims, self.in_memory).isel(indexers).transpose(*moved.dims).values
        return replace(moved, origin=values, origin_dims=moved.dims, steps=())


def is_large(name: str, coordinate: Any) -> bool:
    """Whether the xarray variable `coordinate` must be carried."""
    is_plain = coordinate.dtype.kind in "biuf" and name not in coordinate.dims
    return bool(is_plain and np.prod(coordinate.shape) > operands.MAX_PLANNED_ELEMENTS)


def of_values(coordinate: Any) -> Carried:
    """The xarray variable `coordinate`. It is copied, since its owner may change it."""
    dims, values = tuple(map(str, coordinate.dims)), np.array(coordinate.values)
    values.flags.writeable = False
    return Carried(dims, values.dtype, dict(coordinate.attrs), values, dims)


def of_lazy(variable: Variable, like: xr.DataArray) -> Carried:
    """The coordinate that has the values of `variable`, whose template is `like`."""
    bare = variable.without_coordinates([str(name) for name in like.coords])
    plan = json.dumps([bare.source, operators([bare.node], with_attachments=False)])
    history = (hashlib.sha256(plan.encode()).digest(),)
    return Carried(variable.dims, like.dtype, like.attrs, bare, variable.dims, history=history)


def carrying(variable: Variable, name: str, coordinate: Carried) -> Variable:
    """`variable` with this `coordinate`, in place of any other of that `name`."""
    dropped = variable.without_coordinates([name])
    return replace(dropped, node=replace(dropped.node, carried={name: coordinate}))


def taking_over(variable: Variable, names: Collection[str], of: Variable) -> Variable:
    """`variable` with the coordinates `names`, some of which are carried by `of`."""
    carried = {name: own for name, own in carried_by(of.node).items() if name in names}
    planned = [name for name in names if name not in carried]
    variable = variable.relabel({"assign": planned}, of) if planned else variable
    return _carrying_all(variable, carried, of)


def sharing(variable: Variable, of: Variable) -> Variable:
    """`variable` with the coordinates that `of` carries, unless it carries one of that name."""
    known = carried_by(variable.node)
    lacking = {name: own for name, own in carried_by(of.node).items() if name not in known}
    return _carrying_all(variable, lacking, of)


def _carrying_all(variable: Variable, carried: Mapping[str, Carried], of: Variable) -> Variable:
    """`variable` with those of some coordinates `of` another array that fit it."""
    for name, own in carried.items():
        if {*own.dims} <= {*variable.dims} and name not in variable.dims:
            if own.steps:  # They name the sources as `of` does.
                own = replace(own, origin=own.variable(of), steps=())
            variable = carrying(variable, name, own)
    return variable


_KNOWN: WeakKeyDictionary[Node, Mapping[str, Carried]] = WeakKeyDictionary()


def carried_by(node: Node) -> Mapping[str, Carried]:
    """The carried coordinates of `node`, by name."""
    pending = [node] if node.may_carry else []
    while pending:
        if unknown := [own for own in pending[-1].inputs if own.may_carry and own not in _KNOWN]:
            pending += unknown
        elif (own := pending.pop()) not in _KNOWN:
            _KNOWN[own] = {**_passed_on(own), **own.carried}
    return _KNOWN.get(node, {})


def _passed_on(node: Node) -> dict[str, Carried]:
    """The coordinates that `node` has of its inputs."""
    each = [_KNOWN.get(own, {}) for own in node.inputs]
    match node.fields.get("change"):
        case "drop_auxiliary":
            return {}
        case {"drop": names} | {"assign": names}:
            return {name: own for name, own in each[0].items() if name not in names}
        case {"rename": names}:
            each = [{names.get(name, name): own for name, own in each[0].items()}]
    if node.op in ("relabel", "lookup", "sparse_weights") or "numbered" in node.fields:
        each = each[:1]
    elif node.fields.get("keeps_quantity"):
        each = each[:-1]
    passed = {}
    for name in dict.fromkeys(name for own in each for name in own):
        first, *others = (own[name] for own in each if name in own)
        if {*first.dims} & {*node.fields.get("by_position", ())}:
            others = []
        first, *others = sorted([first, *others], key=lambda own: -len(own.dims))
        # As in xarray, a coordinate goes if the operands disagree about it.
        if all(_are_equal(first, other) for other in others) and (moved := _through(node, first)):
            passed[name] = moved
    return passed


def _are_equal(ours: Carried, theirs: Carried) -> bool:
    if ours.history == theirs.history:
        return True
    return theirs.in_memory is not None and ours.equals(xr.Variable(theirs.dims, theirs.in_memory))


def _through(node: Node, coordinate: Carried) -> Carried | None:
    """What `node` makes of a `coordinate` of its input. None if xarray drops it."""
    fields, dims = node.fields, coordinate.dims
    change = fields.get("change", {})
    kinds = [change] if isinstance(change, str) else change
    if node.op in _KEEP_POSITIONS or not _KEEP_COORDINATES.isdisjoint(kinds):
        return coordinate
    if reduced := {*dims} & {*(fields.get("over") or ())}:
        blocks = {dim: own for dim, own in (fields.get("blocks") or {}).items() if dim in dims}
        if not reduced <= blocks.keys():
            return None
        mean = Aggregate([{"name": "mean"}], (*blocks,), blocks=blocks)
        dtype = coordinate.dtype if coordinate.dtype.kind == "f" else np.dtype(float)
        return coordinate._after(node, dims, lambda own: own.aggregate(mean), dtype=dtype)
    if node.op in ("aggregate", "function") or not {*dims} & {*_names_in(fields)}:
        return coordinate
    if node.op == "select":
        return _selected(node, coordinate)
    if node.op == "take":
        return _taken(node, coordinate)
    if names := change.get("rename") or change.get("swap"):
        renamed = [names.get(dim, dim) for dim in dims]
        swap = functools.partial(Variable.renamed, names={dim: names.get(dim, dim) for dim in dims})
        moved = coordinate._after(node, renamed, swap)
        is_known = coordinate.in_memory is not None
        return replace(moved, origin_dims=moved.dims, steps=()) if is_known else moved
    if order := change.get("transpose"):
        step = functools.partial(Variable.transposed, dims=order)
        return coordinate._indexed(node, {}, step, [dim for dim in order if dim in dims])
    if gone := [dim for dim in dims if dim in change.get("squeeze", ())]:
        step = functools.partial(Variable.squeezed, dims=gone)
        kept = [dim for dim in dims if dim not in gone]
        return coordinate._indexed(node, dict.fromkeys(gone, 0), step, kept)
    is_dropped = node.op == "sparse_weights" or "split" in change
    return None if is_dropped else replace(coordinate, lost_in=node.op)


def _selected(node: Node, coordinate: Carried) -> Carried | None:
    dim, by, squeeze = node.fields["dim"], node.fields["by"], bool(node.fields["squeeze"])
    if dim not in coordinate.dims or "digest" in by:
        return coordinate
    dims = [own for own in coordinate.dims if own != dim or not squeeze]
    if node.fields["drop"] and not dims:
        return None
    selected_from = node.inputs[0]

    def select(own: Variable) -> Variable:
        if "indices" not in by:
            own = own.with_coordinates([dim], of=replace(own, node=selected_from))
        return own.select(dim, by, squeeze, drop=True).without_coordinates([dim])

    if "indices" not in by:
        return coordinate._after(node, dims, select)
    at = by["indices"][0] if squeeze else slice(*by["indices"])
    return coordinate._indexed(node, {dim: at}, select, dims)


def _taken(node: Node, coordinate: Carried) -> Carried:
    new, listed = node.fields["dim"], node.fields["positions"]
    positions = {dim: positions_of(runs) for dim, runs in listed.items() if dim in coordinate.dims}
    dims = dict.fromkeys(new if dim in positions else dim for dim in coordinate.dims)
    indexers = {dim: xr.Variable(new, at) for dim, at in positions.items()}
    return coordinate._indexed(node, indexers, Take(new, positions).of, dims)


def _names_in(fields: Any) -> Iterator[Any]:
    """All texts in the `fields` of an operator, among which are the dimensions that it changes."""
    if isinstance(fields, str):
        yield fields
    elif isinstance(fields, Mapping):
        yield from _names_in([*fields, *(own for key, own in fields.items() if key != NOTE)])
    elif isinstance(fields, list | tuple):
        for own in fields:
            yield from _names_in(own)


def of_all(variables: Collection[Variable]) -> dict[str, tuple[Variable, Carried]]:
    """Each coordinate that any of `variables` carries, with the first one that does."""
    found: dict[str, tuple[Variable, Carried]] = {}
    for variable in variables:
        for name, own in carried_by(variable.node).items():
            if {*own.dims} <= {*variable.dims} and name not in variable.dims:
                found.setdefault(name, (variable, own))
    return found


def check_agree(variables: Mapping[str, Variable], parts: Mapping[str, xr.Dataset]) -> None:
    """Refuses `variables` of one group, with these templates, if one carries a coordinate of which
    another has other values. The group can hold only one."""
    for name, (_, ours) in of_all(variables.values()).items():
        for path, variable in variables.items():
            if (theirs := of_all([variable]).get(name)) is None:
                planned = parts[path].coords.variables.get(name)
                agree = planned is None or ours.equals(planned)
            elif ours.in_memory is None:  # Lazy ones are told apart by their origin.
                agree = ours.history[0] == theirs[1].history[0]
            else:
                agree = _are_equal(ours, theirs[1])
            if not agree:
                raise RequestRefused(
                    f"the variables disagree about the lazy or large coordinate {name}\n"
                    f"  Leave it out of all but one of them, with drop_vars({name!r})."
                )


def outputs_of(variables: Collection[Variable], only_unknown: bool) -> dict[str, Node]:
    """The nodes that give the coordinates of `variables`, or only of those not in memory."""
    outputs = {}
    for name, (host, own) in of_all(variables).items():
        if own.lost_in:
            raise RequestRefused(
                f"the coordinate {name} is lazy or large, and cannot pass through a {own.lost_in}\n"
                f"  Leave it out before that step, with drop_vars({name!r})."
            )
        if own.in_memory is None or not only_unknown:
            outputs[name] = own.variable(host).node
    return outputs


def with_carried(
    parts: Mapping[str, xr.Dataset],
    variables: Mapping[str, Variable],
    compute: Callable[[Variable], np.ndarray],
) -> dict[str, xr.Dataset]:
    """The `parts` of a result, each with those coordinates of its variable that it lacks.

    Those that are not in memory are given to `compute` when their values are first used.
    """
    # xarray merges two parts without reading a coordinate if they have the same object.
    uncomputed: dict[Any, Any] = {}
    completed = dict(parts)
    for path, part in parts.items():
        for name, (host, own) in of_all([variables[path]]).items():
            if own.lost_in or name in part.variables:
                continue
            if own.in_memory is None and own.history not in uncomputed:
                shape = tuple(part.sizes[dim] for dim in own.dims)
                lazy = _Uncomputed(shape, own.dtype, functools.partial(_of, host, own, compute))
                uncomputed[own.history] = indexing.LazilyIndexedArray(lazy)
            values = uncomputed[own.history] if own.in_memory is None else own.in_memory
            coordinate = xr.Variable(own.dims, values, dict(own.attrs))
            completed[path] = completed[path].assign_coords({name: coordinate})
    return completed


def _of(host: Variable, own: Carried, compute: Callable[[Variable], np.ndarray]) -> np.ndarray:
    return compute(own.variable(host)).astype(own.dtype, copy=False)


class _Uncomputed(xr.backends.BackendArray):
    """Values that are computed once, when xarray first reads any."""

    def __init__(self, shape: tuple[int, ...], dtype: Any, compute: Callable[[], np.ndarray]):
        self.shape, self.dtype, self._values = shape, dtype, functools.cache(compute)

    def __getitem__(self, key: Any) -> Any:
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.BASIC, lambda at: self._values()[at]
        )
