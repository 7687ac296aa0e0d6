"""Calls a user's function on one block as xarray would. This code runs in the nodes' children.

It is pickled by value, so it must import nothing of Gridshift. A child calls `adapter(arguments,
region)`. `region` has a slice for each of the engine's dimensions. Every argument has all those
axes, in that order, with the length 1 where it lacks one. Each result has its new dimensions
first, and then those that it keeps.
"""

from __future__ import annotations

import copy
import functools
import itertools
import random
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

Region = Mapping[str, slice]
Dims = Sequence[str]
GENERATORS = np.random.Generator, np.random.RandomState, np.random.BitGenerator, random.Random
_PLAIN_RESULTS = frozenset([float, int, bool, np.float64, np.float32, np.ndarray])
"""What `numpy.vectorize` takes as it is. Looking closer can cost more than a small function."""


def located(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    adapter: Callable[..., Sequence[Any]],
    labels: Mapping[str, np.ndarray],
) -> Sequence[np.ndarray]:
    """Calls `adapter`, and adds the block's first and last `labels` to an exception."""
    try:
        return adapter(arguments, region)
    except Exception as error:
        ends = {dim: own[region[dim]][[0, -1]] for dim, own in labels.items()}
        ranges = [f"{dim}={'..'.join(dict.fromkeys(map(_text, own)))}" for dim, own in ends.items()]
        if ranges:
            error.add_note(f"The block has {', '.join(ranges)}.")
        raise


def reduce(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    func: Callable[..., Any],
    kwargs: Mapping[str, Any],
    dims: Dims,
    over: Dims,
) -> list[np.ndarray]:
    """`DataArray.reduce`, of an array that has `dims`."""
    values = with_dims(arguments[0], list(region), dims)
    result = np.asarray(_unmasked(call_on_copies(func, kwargs, values)))
    kept = [dim for dim in dims if dim not in over]
    check_shape(result, kept, {dim: _length(region[dim]) for dim in kept})
    return [with_dims(result, kept, [dim for dim in region if dim not in over])]


def ufunc(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    func: Callable[..., Any],
    inputs: Sequence[tuple[Any, Dims | None, Dims]],
    loop_dims: Dims,
    output_count: int,
) -> list[np.ndarray]:
    """`apply_ufunc`. Each result has the `loop_dims`, and then its core dimensions.

    Each of `inputs` has its values (None for the next of `arguments`), its dimensions (None for
    what is passed on as it is) and its core dimensions.
    """
    lazy, passed = iter(arguments), []
    for values, dims, core in inputs:
        if dims is None:
            values = fresh(values)
        else:
            if values is None:
                values = with_dims(next(lazy), list(region), dims)
            else:
                cut = (slice(None) if dim in core else region.get(dim, slice(None)) for dim in dims)
                values = values[(*cut, ...)].copy()
            first = min((loop_dims.index(dim) for dim in dims if dim not in core), default=None)
            values = with_dims(values, dims, [*([] if first is None else loop_dims[first:]), *core])
        passed.append(values)
    returned = func(*passed)
    if output_count == 1:
        returned = (returned,)
    elif not isinstance(returned, tuple) or len(returned) != output_count:
        raise ValueError(
            f"it must return a tuple of {output_count} arrays, as output_core_dims has"
        )
    return [np.asarray(_unmasked(result)) for result in returned]


def arranged(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    adapter: Callable[..., Sequence[Any]],
    outputs: Sequence[tuple[Dims, Mapping[str, int]]],
    over: Dims,
) -> list[np.ndarray]:
    """Calls `adapter`, checks the shapes of its results, and puts their axes in the engine's order.

    Each of `outputs` has the dimensions of a result, and the lengths of those that are new.
    """
    kept = {dim: _length(indices) for dim, indices in region.items() if dim not in over}
    results = []
    for result, (dims, new) in zip(adapter(arguments, region), outputs, strict=True):
        check_shape(result, dims, {**kept, **new})
        # A block may still have the axis of which a lazy argument has selected one element.
        others = (f"selected/{dim}" if dim in new else dim for dim in kept)
        results.append(with_dims(result, dims, [*new, *others]))
    return results


def unrounded(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    adapter: Callable[..., Sequence[Any]],
    dtypes: Sequence[str],
) -> Sequence[np.ndarray]:
    """Calls `adapter`, and raises if `dtypes`, from a trial or a template, would round a result."""
    results = adapter(arguments, region)
    for result, dtype in zip(results, map(np.dtype, dtypes), strict=True):
        if dtype.kind != "f" or result.dtype.kind not in "iuf" or result.dtype == dtype:
            continue
        if not np.array_equal(result.astype(dtype).astype(result.dtype), result, equal_nan=True):
            raise TypeError(
                f"it returned {result.dtype}, which the result's {dtype} cannot hold. "
                "Give the type with gridshift.function(func, dtype=TYPE)."
            )
    return results


def vectorized(
    *arguments: Any,
    func: Callable[..., Any],
    signature: str | None,
    dtypes: Sequence[Any] | None,
    output_count: int,
) -> Any:
    """`numpy.vectorize`, which would drop masks, and give all cells the type of the first.

    Without `dtypes`, each result has a type that holds what `func` has returned for every cell.
    """
    returned_types: list[set[Any]] = [set() for _ in range(output_count)]

    def call(*cell: Any) -> Any:
        returned = func(*cell)
        if dtypes and type(returned) in _PLAIN_RESULTS:
            return returned
        each = returned if isinstance(returned, tuple) else [returned]
        results = [*map(_of_cell, each, itertools.chain(dtypes or [], itertools.repeat(float)))]
        for seen, result in zip(returned_types, results, strict=False):
            seen.add(np.asarray(result).dtype)
        return tuple(results) if isinstance(returned, tuple) else results[0]

    otypes = dtypes or [object] * output_count
    results = np.vectorize(call, otypes=otypes, signature=signature)(*arguments)
    if dtypes:
        return results
    typed = [
        np.asarray(result, np.result_type(*seen))
        for result, seen in zip(
            results if output_count > 1 else [results], returned_types, strict=True
        )
    ]
    return tuple(typed) if output_count > 1 else typed[0]


def _of_cell(result: Any, dtype: Any) -> Any:
    """What is kept of one cell's `result`. An array of objects would only refer to a 0-d array."""
    if result is None:  # As in NumPy, it is False as a boolean, which NaN would not be.
        return None if np.dtype(dtype).kind == "b" else np.nan
    result = _unmasked(result)
    return result[()] if isinstance(result, np.ndarray) else result


def call_on_copies(func: Callable[..., Any], kwargs: Mapping[str, Any], /, *arguments: Any) -> Any:
    """Calls `func`, which may change its keywords in place: a child keeps them for a whole job."""
    return fresh(func)(*arguments, **fresh(kwargs))


def replaced(value: Any, change: Callable[[Any], Any]) -> Any:
    """`value` with a `change` of all that it holds in lists, tuples, dicts and partials."""
    kind = type(value)
    if kind in (list, tuple):
        return kind(replaced(item, change) for item in value)
    if kind is dict:
        return {key: replaced(item, change) for key, item in value.items()}
    if kind is functools.partial:
        return kind(value.func, *replaced(value.args, change), **replaced(value.keywords, change))
    return change(value)


def fresh(value: Any) -> Any:
    """A copy of all data in `value`. Functions, sentinels and what cannot be copied are shared.

    So are random generators, whose copies would give every cell the same numbers.
    """
    return replaced(value, _copied)


def _copied(value: Any) -> Any:
    if type(value) is object or callable(value) or isinstance(value, GENERATORS):
        return value
    # SciPy's distributions hold one.
    held = getattr(value, "random_state", None)
    try:
        shared: dict[int, Any] = {id(held): held} if isinstance(held, GENERATORS) else {}
        copied = copy.deepcopy(value, memo := dict(shared))
        # The memo lists all that was copied under its own id.
        inner = {id(own): own for own in memo.get(id(memo), ()) if isinstance(own, GENERATORS)}
        return copy.deepcopy(value, shared | inner) if inner else copied
    except TypeError:  # It holds a module, for example.
        return value


def _unmasked(result: Any) -> Any:
    """`result` with NaN for the masked elements of a masked array, as xarray reads one."""
    if not isinstance(result, np.ma.MaskedArray):
        return result
    mask, values = np.ma.getmaskarray(result), np.asarray(result)
    if not mask.any():
        return values
    if values.dtype.kind != "f":
        values = values.astype(np.promote_types(values.dtype, "float32"))
    return np.where(mask, values.dtype.type(np.nan), values)


def with_dims(values: np.ndarray, dims: Dims, wanted: Dims) -> np.ndarray:
    """A view along `wanted`. Other axes are cut to their first element. New ones have length 1."""
    values = values[(*(slice(None) if dim in wanted else 0 for dim in dims), ...)]
    dims = [dim for dim in dims if dim in wanted]
    values = values.transpose([dims.index(dim) for dim in wanted if dim in dims])
    return values[(*(slice(None) if dim in dims else None for dim in wanted), ...)]


def _text(label: Any) -> str:
    is_date = isinstance(label, np.datetime64)
    return str(np.datetime_as_string(label, "auto") if is_date else label)


def _length(indices: slice) -> int:
    return int(indices.stop - indices.start)


def check_shape(result: Any, dims: Dims, sizes: Mapping[str, int]) -> None:
    expected = [sizes.get(dim) for dim in dims]
    if len(dims) != result.ndim or any(
        length not in (None, actual) for length, actual in zip(expected, result.shape, strict=True)
    ):
        described = ", ".join(f"{dim}: {sizes.get(dim, 'any')}" for dim in dims)
        raise ValueError(f"it returned the shape {result.shape}, and must return ({described})")
