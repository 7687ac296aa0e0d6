"""`dot`: sums of products, which never hold the products."""

from __future__ import annotations

import collections
import functools
import math
import operator
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import xarray as xr

from gridshift.api.alignment import for_arithmetic
from gridshift.api.in_memory import or_xarrays
from gridshift.api.logical_plan import Node
from gridshift.api.reductions import Dims
from gridshift.api.rolling import Constructed
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


@or_xarrays
def dot(*arrays: Any, dim: Dims = None) -> Any:
    """The sum of the products of `arrays` along `dim`, by default the dimensions that they share.

    As in xarray, a missing value makes its sums NaN.
    """
    if any(isinstance(array, Constructed) for array in arrays) and len(arrays) == 2:
        windows, weights = arrays if isinstance(arrays[0], Constructed) else arrays[::-1]
        return windows.dot(weights, dim)
    for array in arrays:
        if getattr(type(array), "_in_xarray", type(array)) is not xr.DataArray:
            raise RequestRefused(f"dot takes DataArrays, and no {type(array).__name__}")
    is_exact = xr.get_options()["arithmetic_join"] == "exact"  # type: ignore[no-untyped-call]
    aligned = for_arithmetic(arrays, "exact" if is_exact else "inner")
    counts = collections.Counter(own for array in aligned for own in array.dims)
    sides = _in_two_sides(aligned)
    products = functools.reduce(operator.mul, sides)
    shared = [own for own, count in counts.items() if count > 1]
    if not (over := products._reduced_dims(shared if dim is None else dim)):
        result = products
    elif products.dtype == bool:  # NumPy's sum of booleans is here their logical or.
        result = products.any(over)
    elif products.dtype.kind == "f" and _are_matrices(sides, over):
        result = products._each(lambda variable: _matrix_product(variable, over))
    else:
        result = products.sum(over, skipna=False)
    result = result if result.name == arrays[0].name else result.rename(arrays[0].name)
    order = tuple(own for own in counts if own in result.dims)
    return result if result.dims == order else result.transpose(*order)


def _in_two_sides(arrays: Sequence[Any]) -> Sequence[Any]:
    """At most two arrays with the product of `arrays`. Each joins the side that grows least."""
    if len(arrays) <= 2:
        return arrays
    left, *others = sorted(arrays, key=lambda array: -array.size)

    def growth(side: Any, array: Any) -> int:
        return math.prod(size for own, size in array.sizes.items() if own not in side.dims)

    right = others.pop(max(range(len(others)), key=lambda at: growth(left, others[at])))
    for array in others:
        if growth(left, array) < growth(right, array):
            left = left * array
        else:
            right = right * array
    return left, right


def _are_matrices(sides: Sequence[Any], over: Sequence[str]) -> bool:
    """Whether there are two `sides`, and each keeps a dimension that the other lacks."""
    if len(sides) != 2:
        return False
    left, right = ({*side.dims} for side in sides)
    return bool(left - right - {*over} and right - left - {*over}) and {*over} <= left | right


def _matrix_product(products: Variable, over: Sequence[str]) -> Variable:
    """The sum of `products`, which is the map that multiplies two arrays."""
    node = products.node
    assert node.function() == "multiply", "nothing follows the map of an operator"
    factors = tuple(node.inputs[at] for at in node.fields["order"] or (0, 1))
    summed = Node("dot", {"over": [dim for dim in products.dims if dim in over]}, factors)
    kept = tuple(dim for dim in products.dims if dim not in over)
    named = summed.then("map", expr=[{"input": 0}], name=products.name)
    return replace(products, node=named, dims=kept)
