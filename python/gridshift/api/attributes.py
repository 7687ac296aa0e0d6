"""Changing the attributes and the encoding of a lazy variable."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

from gridshift.api.computation import VALID_RANGE, template_of
from gridshift.api.encoding import chunks_of_source
from gridshift.api.logical_plan import with_all_inputs
from gridshift.api.variable import Variable
from gridshift.udf.blocks import plain_attributes

Edit = Callable[[Variable], Variable]


def attribute_edit(old: Mapping[Any, Any], new: Mapping[Any, Any]) -> Edit:
    """What gives a variable that has the `old` attributes the `new` ones."""
    before, after = plain_attributes(old), plain_attributes(new)
    if (before.keys() - after.keys()) & {*VALID_RANGE}:  # A copy would keep it, as its packing.
        return lambda variable: with_more_attributes(
            variable.with_quantity(None).without_attributes(), after
        )
    if before.keys() - after.keys():
        return lambda variable: with_more_attributes(variable.without_attributes(), after)
    added = {key: value for key, value in after.items() if (key, value) not in before.items()}
    return lambda variable: with_more_attributes(variable, added) if added else variable


def with_more_attributes(variable: Variable, attributes: Mapping[str, Any]) -> Variable:
    """`variable` with these plain `attributes`, but for a valid range that is that of a source.

    That describes the numbers which the source stores, and may not fit what is made of them.
    """
    added, nodes = dict(attributes), with_all_inputs([variable.node])
    for scan in (node for node in nodes if node.opened and added.keys() & VALID_RANGE):
        stored = plain_attributes(template_of(Variable(variable.source, scan, "", ())).attrs)
        for key in added.keys() & VALID_RANGE:
            if added[key] == stored.get(key):
                del added[key]
    return variable.relabel({"attributes": added})


def encoding_edit(
    old: Mapping[str, Any], new: Mapping[str, Any], coordinate: str | None = None
) -> Edit:
    """What gives values, or a `coordinate`, the `new` encoding in place of the `old` one."""

    def edited(variable: Variable) -> Variable:
        # The source's chunks are only shown. They need not suit the result.
        usual = {} if coordinate else chunks_of_source(variable.node)
        settings = {key: new[key] for key in new if key not in usual or new[key] != usual[key]}
        if any(key in old and key not in new for key in ("scale_factor", "add_offset")):
            kept = plain_attributes(template_of(variable).attrs)
            variable = variable.with_quantity(variable, kept)  # A copy would keep its packing.
        encodings = {**(variable.node.encodings or {}), coordinate: settings}
        return replace(variable, node=replace(variable.node, encodings=encodings))

    return edited
