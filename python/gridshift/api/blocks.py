"""The chunks that `map_blocks` gives its function: those that xarray would, or a refusal."""

from __future__ import annotations

from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace

from gridshift.api.logical_plan import Node, with_all_inputs
from gridshift.api.origins import origin_of
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused

_ADVICE = "\n  Call chunk just before map_blocks. Lengths count from the first element."
_BY_PARTS = "by parts"
"""In place of a rule: Dask would cut the dimension where the pieces that it was made of end."""


def with_xarrays_chunks(variables: Sequence[Variable], whole: Collection[str]) -> list[Variable]:
    """`variables` with the Dask chunks of an xarray source, where `chunk` has set no others.

    The function needs the dimensions in `whole` in one piece, so a source's chunks do not cut them.
    """
    rules: dict[str, int | str] = {}
    for dim in dict.fromkeys(dim for own in variables for dim in own.dims):
        having = [own.node for own in variables if dim in own.dims]
        found = [rule for node in having for rule in _chunks_along(dim, node, set())]
        for rule, is_changed, is_inherited in found:
            if is_changed and not is_inherited and isinstance(rule, int):
                raise RequestRefused(
                    f"{dim} was selected or grouped after its chunks were set{_ADVICE}"
                )
            if rule == _BY_PARTS and dim not in whole:
                raise RequestRefused(
                    f"{dim} was concatenated or stacked from arrays that have chunks{_ADVICE} "
                    f"It must name {dim}, as in chunk({{{dim!r}: -1}})."
                )
        if len({rule for rule, *_ in found}) > 1 and dim not in whole:
            # Dask cuts the result wherever any operand is cut.
            (cut, *others) = {
                None if is_changed and isinstance(rule, int) else rule
                for rule, is_changed, _ in found
                if rule != "all"
            }
            if others or cut is None:
                raise RequestRefused(f"the operands have different chunks along {dim}{_ADVICE}")
            rules[dim] = cut
            continue
        if not found or dim in whole or not all(is_inherited for *_, is_inherited in found):
            continue
        (rule, *others) = {
            None if is_changed and isinstance(rule, int) else rule for rule, is_changed, _ in found
        }
        if others or rule is None:
            raise RequestRefused(
                f"the chunks that the xarray source has along {dim} cannot be kept: they are "
                f"uneven, or {dim} was selected or grouped since{_ADVICE}"
            )
        rules[dim] = rule

    def rechunked(own: Variable) -> Variable:
        chunks = {dim: rule for dim, rule in rules.items() if dim in own.dims}
        return replace(own, node=own.node.then("rechunk", chunks=chunks)) if chunks else own

    return [*map(rechunked, variables)]


def is_one_chunk(variables: Sequence[Variable], dim: str, size: int) -> bool:
    """Whether neither `chunk` nor an xarray source cuts any of `variables` along `dim`."""
    having = (own.node for own in variables if dim in own.dims)
    rules = {rule for node in having for rule, *_ in _chunks_along(dim, node, set())}
    return all(rule == "all" or (isinstance(rule, int) and rule >= size) for rule in rules)


def _chunks_along(
    dim: str, node: Node, seen: set[tuple[str, Node, bool]], is_changed: bool = False
) -> Iterator[tuple[int | str | None, bool, bool]]:
    """The last rule for the chunks along `dim`, on each path that leads to `node`.

    With each, whether a later operator has changed the elements, after which xarray would keep the
    old boundaries while the engine counts anew; and whether the rule is an xarray source's.
    """
    if (dim, node, is_changed) in seen:
        return
    seen.add((dim, node, is_changed))
    fields = node.fields
    if origin := origin_of(node):
        if dim in origin.chunks:
            yield origin.chunks[dim], is_changed, True
    elif node.op == "rechunk" and fields["chunks"].get(dim, "auto") != "auto":
        yield fields["chunks"][dim], is_changed, False
    elif node.op == "relabel":
        change = fields["change"] if isinstance(fields["change"], dict) else {}
        names = change.get("rename") or change.get("swap") or {}
        earlier_name = next((old for old, new in names.items() if new == dim), dim)
        if change.get("expand", {}).get("dim") != dim:
            yield from _chunks_along(earlier_name, node.inputs[0], seen, is_changed)
    elif node.op == "concat" and fields["dim"] == dim:
        if any(_has_chunks(earlier) for earlier in with_all_inputs(node.inputs)):
            yield _BY_PARTS, is_changed, False
    elif node.op == "take" and fields["dim"] == dim and fields["positions"].keys() != {dim}:
        for old in fields["positions"]:
            if any(rule != "all" for rule, *_ in _chunks_along(old, node.inputs[0], set())):
                yield _BY_PARTS, is_changed, False
    elif node.op == "sparse_weights":
        if all(dim not in dict(matrix["to"]) for matrix in fields["matrices"]):
            yield from _chunks_along(dim, node.inputs[0], seen, is_changed)
    elif dim not in fields.get("over", ()) or fields.get("grouping") or fields.get("blocks"):
        is_changed |= dim in (fields.get("blocks") or ())
        if node.op == "take" or (node.op == "select" and "digest" not in fields["by"]):
            is_changed |= fields["dim"] == dim
        elif grouping := fields.get("grouping"):
            is_changed |= grouping["dim"] == dim
        for earlier in node.inputs:
            yield from _chunks_along(dim, earlier, seen, is_changed)


def _has_chunks(node: Node) -> bool:
    """Whether xarray would have a Dask array from `node` on."""
    origin = origin_of(node)
    return node.op == "rechunk" or bool(origin and origin.chunks)
