"""A function of each element, of operands that may be arrays, Datasets or groups of either."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api import expressions, joins
from gridshift.api.alignment import for_arithmetic
from gridshift.api.dataset import DataArray, Dataset, Lazy, as_lazy
from gridshift.api.grouping import GroupBy
from gridshift.api.rolling import as_array
from gridshift.api.variable import Variable
from gridshift.boundary import library_callers
from gridshift.errors import RequestRefused


def of_elements(
    function: str, operands: Sequence[Any], order: Sequence[int] | None, named: str
) -> Any:
    """`function` of the aligned `operands`, with the "first" one's name, or their "common" one."""
    operands = [*map(as_array, operands)]
    if any(type(own) is np.ndarray and own.ndim for own in operands):
        operands, dims = _by_position(operands)
        return of_elements(function, operands, order, named).transpose(*dims)
    operands = [
        joins.without_lost_coordinates(operand, operands)._meeting(*operands)
        if isinstance(operand, Lazy) and operand._source
        else operand
        for operand in operands
    ]
    operands = [
        replace(operand, _array=joins.without_lost_coordinates(operand._array, operands))
        if isinstance(operand, GroupBy)
        else operand
        for operand in operands
    ]
    are_datasets = [isinstance(operand, Dataset | xr.Dataset) for operand in operands]
    if named == "common" and are_datasets == [False, True]:  # The Dataset's order holds.
        operands = for_arithmetic(operands[::-1])[::-1]
    elif function != "where":  # With three operands, xarray needs equal labels too.
        operands = for_arithmetic(operands, "inner" if function == "mask" else None)
    operands = joins.without_carried_conflicts(operands)
    given = operands = [as_lazy(operand, beside=operands) for operand in operands]
    if grouped := [operand for operand in operands if isinstance(operand, GroupBy)]:
        operands = grouped[0]._ungrouped(operands, is_operator=named == "common")
        operands = joins.without_carried_conflicts(operands)
    if named == "common" and function in expressions.COMPARISONS:
        # In xarray the operand to the right may do the comparing, and its dimensions then lead.
        order = sorted((0, 1), key=lambda at: not isinstance(given[at], GroupBy))
        order.sort(key=lambda at: not isinstance(operands[at], Dataset))
    is_ufunc = named == "first" and function not in ("where", "mask")
    datasets = [operand for operand in operands if isinstance(operand, Dataset)]

    def of_variable(name: str) -> Variable:
        each = [
            operand._operand(name) if isinstance(operand, Lazy) else operand for operand in operands
        ]
        result = expressions.call(function, each, order)
        result = expressions.with_units_kept(result, function, each)
        if not grouped:
            return result
        place = next(at for at, operand in enumerate(given) if operand is grouped[0])
        # A ufunc is applied to each group, and only a DataArray is put in order again.
        earlier = each[: place * bool(datasets)] if is_ufunc else None
        return grouped[0]._in_xarrays_order(result, each[place], earlier)

    if datasets:
        shared = [name for name in datasets[0] if all(name in other._written for other in datasets)]
        of_variables = Dataset._of_unjoined if datasets[1:] else Dataset._of
        # The engine sees no conflict in a variable that lacks a coordinate's dimensions.
        lazy = [it for it in operands if isinstance(it, Lazy) and it._source]
        may_miss = lazy[1:] and not all(it._all_have(it.dims) for it in datasets)
        dropped = joins.conflicting_coordinates(lazy) if may_miss else ()
        dataset = of_variables(
            {name: of_variable(name).without_coordinates(dropped) for name in shared}
        )
        dataset._attributes = datasets[0]._attributes
        dataset._unreadable = {
            name: own
            for name, own in dataset._made_of(*datasets)._unreadable.items()
            if all(name in {*other._written, *other._unreadable} for other in datasets)
        }
        # An operand may give a variable a dimension without the Dataset's coordinates.
        added = {dim for it in operands if isinstance(it, DataArray) for dim in it.dims}
        dataset._shares_coordinates &= datasets[0]._all_have(added & set(datasets[0].dims))
        return dataset
    ordered = [operands[place] for place in order or range(len(operands))]
    arrays = [operand for operand in ordered if isinstance(operand, DataArray)]
    first = next((array for array in arrays if array._source or array.name), arrays[0])
    result = DataArray._of({next(iter(first._variables)): of_variable("")})
    names = {array.name for array in (arrays if named == "common" else arrays[:1])}
    result._is_named = len(names) == 1 and None not in names
    return result


def _by_position(operands: Sequence[Any]) -> tuple[list[Any], tuple[Any, ...]]:
    """`operands` with NumPy's arrays along the last dimensions of the others, and those."""
    is_bare = [isinstance(own, np.ndarray | np.number | int | float) for own in operands]
    labelled = [own for own, bare in zip(operands, is_bare, strict=True) if not bare]
    # xarray passes on the bare values of its own objects, which have an order of their own.
    if (
        any(package == "xarray" for package, _ in library_callers())
        or not all(isinstance(own, DataArray | xr.DataArray) for own in labelled)
        or len({tuple(own.sizes.items()) for own in labelled}) != 1
    ):
        raise RequestRefused(
            "cannot compute with a ndarray here\n  Make it an xarray.DataArray, with dimensions."
        )
    like = labelled[0]

    def placed(own: Any) -> Any:
        if isinstance(own, DataArray):
            return own._pinned(own.dims)
        if type(own) is not np.ndarray or not own.ndim:
            return own
        sizes = zip(own.shape[::-1], like.shape[::-1], strict=False)
        if own.ndim > like.ndim or any(ours not in (1, theirs) for ours, theirs in sizes):
            raise RequestRefused(f"a ndarray of the shape {own.shape} does not fit {like.shape}")
        return xr.DataArray(own, dims=like.dims[-own.ndim :], name=like.name).squeeze()

    return [*map(placed, operands)], like.dims
