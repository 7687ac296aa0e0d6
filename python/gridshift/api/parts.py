"""Assignment to a part of an array, as in `x.loc["2019"] = 0`, by `where` (journal 4600)."""

from __future__ import annotations

import functools
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.logical_plan import Node
from gridshift.api.selected import numbered, position_name
from gridshift.errors import RequestRefused

_MAKE_VIEWS = {"transpose", "reorder", "squeeze", "expand", "swap", "split"}


def with_part_replaced(array: Any, select: Callable[[Any], Any], value: Any) -> Any:
    """The lazy DataArray `array`, with `value` in the part that `select` keeps of an xarray one."""
    part = array._expected("assign to this part", lambda x: select(numbered(x)))
    positions = {dim: part.variables[position_name(dim)] for dim in array.dims}
    if any(own.dims not in ((), (dim,)) for dim, own in positions.items()):
        raise RequestRefused("points cannot be changed in place\n  Use where.")
    if not all(own.size for own in positions.values()):
        return array
    value = _fitting(value, part, [dim for dim in array.dims if positions[dim].ndim])
    masks = []
    for dim, at in positions.items():
        # For each element of the array, the element of the value that it gets, or else -1.
        places = np.full(array.sizes[dim], -1)
        places[at.values] = np.arange(at.size).reshape(at.shape)
        if dim in value.dims and not np.array_equal(places, np.arange(places.size)):
            value = value.isel({dim: places.clip(0)})
        if (places < 0).any():
            masks.append(xr.DataArray(places < 0, dims=dim))
    if isinstance(value, xr.DataArray) and array.dtype.kind in "iu" and value.isnull().any():
        raise RequestRefused("integers cannot hold NaN\n  Use astype(float) first.")
    value, array = value.astype(array.dtype), array._pinned(array.dims)
    if len(masks) > 1:  # Their union may be as large as the array, so the engine makes it.
        masks.insert(0, array.isnull() & False)
    is_kept = functools.reduce(operator.or_, masks) if masks else xr.DataArray(False)
    return array.where(is_kept, value)


def _fitting(value: Any, part: xr.Dataset, dims: list[str]) -> Any:
    """`value` as an array without coordinates along some `dims` of the `part`."""
    if not isinstance(value, xr.DataArray | Computation):
        if np.ndim(value) > len(dims):
            raise RequestRefused(f"the value has more dimensions than the part, which has {dims}")
        value = xr.DataArray(value, dims=dims[len(dims) - np.ndim(value) :]).squeeze()
    if getattr(value, "_in_xarray", type(value)) is not xr.DataArray:
        raise RequestRefused("a Dataset cannot be assigned to a part of an array")
    for dim, size in value.sizes.items():
        if dim not in dims or size != part.sizes[dim]:
            raise RequestRefused(f"the value's {size} elements along {dim} do not fit the part")
    for dim in value.indexes.keys() & part.indexes.keys():
        if not value.indexes[dim].equals(part.indexes[dim]):
            raise RequestRefused(f"the value and the part have different labels along {dim}")
    value = value._pinned(value.sizes) if isinstance(value, Computation) else value
    return value.drop_vars([*value.coords])


def is_view(node: Node) -> bool:
    """Whether xarray may give the values of `node` as a view, whose changes reach another array."""
    while node.op in ("select", "take", "relabel", "rechunk"):
        change = node.fields.get("change")
        if node.op == "take" or (node.op == "select" and "digest" not in node.fields["by"]):
            return True
        if isinstance(change, dict) and change.keys() & _MAKE_VIEWS:
            return True
        node = node.inputs[0]
    return False
