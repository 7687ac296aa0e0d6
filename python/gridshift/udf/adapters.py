"""Calls a user's function on one block as xarray would. This code runs in the nodes' children.

It is pickled by value, so it must import nothing of Gridshift. A child calls `adapter(arguments,
region)`. `region` has a slice for each of the engine's dimensions, and every argument has all those
axes, in that order. Each result has its new dimensions first, and then those that it keeps.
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
_DESCRIPTIONS = ("units", "units_metadata", "long_name", "standard_name", "cell_methods")
_OPERATORS = "add and eq floordiv ge gt le lt matmul mod mul ne or pow sub truediv xor"
_CHANGE_UNITS = (
    "__array_ufunc__ cumulative_integrate differentiate dot integrate isin notnull rank reduce"
)
"""With `_OPERATORS`, xarray's methods that may change units. All reductions call `reduce`."""


class _Inherited(str):
    """An attribute that the function has not given to the array that now has it."""


class _Described(np.ndarray):
    """A trial's result, with the descriptions that the function itself has given it."""

    stated: dict[str, str]


def located(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    adapter: Callable[..., list[np.ndarray]],
    labels: Mapping[str, np.ndarray],
) -> list[np.ndarray]:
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
    _check_shape(result, kept, {dim: _length(region[dim]) for dim in kept})
    return [with_dims(result, kept, [dim for dim in region if dim not in over])]


def ufunc(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    func: Callable[..., Any],
    inputs: Sequence[tuple[Any, Dims | None, Mapping[str, int | None]]],
    loop_dims: Dims,
    outputs: Mapping[int, tuple[Dims, Dims]],
    output_count: int,
    over: Dims,
    sizes: Mapping[str, int],
) -> list[np.ndarray]:
    """`apply_ufunc`.

    Each of `inputs` has its values (None for the next of `arguments`), its dimensions (None for
    what is passed on as it is) and its core dimensions, each with its own length if it may be
    padded. `outputs` has the core and the new dimensions of those that are wanted. `sizes` has the
    lengths of the new ones that are known.
    """
    lazy, passed = iter(arguments), []
    for values, dims, core in inputs:
        if dims is None:
            values = fresh(values)
        else:
            if values is None:
                values = with_dims(next(lazy), list(region), dims)
                values = values[(*(slice(core.get(dim)) for dim in dims), ...)]
            else:
                cut = (region[dim] if dim in loop_dims else slice(None) for dim in dims)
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
    kept, results = [dim for dim in region if dim not in over], []
    for number, (made, new) in outputs.items():
        result, dims = np.asarray(_unmasked(returned[number])), [*loop_dims, *made]
        _check_shape(result, dims, {**{dim: _length(region[dim]) for dim in kept}, **sizes})
        results.append(with_dims(result, dims, [*new, *kept]))
    return results


def blocks(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    func: Callable[..., Any],
    kwargs: Mapping[str, Any],
    inputs: Sequence[tuple[Any, Any, Any]],
    input_dims: Dims,
    sizes: Mapping[str, int],
    labels: Mapping[str, Any],
    added: Mapping[str, Any],
    outputs: Sequence[tuple[str | None, Dims]],
    over: Dims,
    kept_by_some: Dims,
    units: Mapping[str | None, str] | None,
) -> list[np.ndarray]:
    """`map_blocks`.

    Each of `inputs` is a value, or else a lazy object's coordinates, its variables, and what makes
    the object of a Dataset that has both.
    `input_dims` are their dimensions. `region` may also have one of which a single element was
    selected, and another argument may have all of that. `sizes` has the lengths
    of the results' new dimensions, and `labels` the pandas index of all their dimensions, or None.
    `added` has the coordinates that only the template has.
    `outputs` has each wanted variable's name (None for a DataArray) and its new dimensions.
    Those of `over` that are `kept_by_some` outputs count as new, and are as in the input.
    `units` has those that the function must give some of them. In a trial it is None.
    """
    import xarray as xr

    shown = {dim: dim if dim in input_dims else f"selected/{dim}" for dim in region}
    order, lazy, passed = list(shown.values()), iter(arguments), []
    cuts = dict(zip(order, region.values(), strict=True))
    for value, variables, finish in inputs:
        if isinstance(value, xr.DataArray | xr.Dataset):
            value = value.isel(cuts, missing_dims="ignore").copy()
        else:
            value = fresh(value)
        if variables is not None:
            for name, dims, attrs in variables:
                value[name] = (dims, with_dims(next(lazy), order, dims), dict(attrs))
            value = finish(value) if finish else value
        passed.append(_as_inherited(value) if units is None else value)
    if units is None:
        _let_arithmetic_state_nothing()
    returned = call_on_copies(func, kwargs, *passed)
    kept = [shown[dim] for dim in region if dim not in over]
    as_in_input = {dim: cuts[dim] for dim in (*kept, *kept_by_some)}
    sizes = {**sizes, **{dim: _length(cut) for dim, cut in as_in_input.items()}}
    results = []
    for name, new in outputs:
        if not isinstance(returned, xr.DataArray if name is None else xr.Dataset):
            raise TypeError(f"it returned a {type(returned).__name__}, unlike its template")
        result: Any = returned if name is None else returned[name]
        dims = [*new, *(dim for dim in kept if dim in labels)]
        if set(result.dims) != set(dims):
            raise ValueError(
                f"it returned the dimensions {result.dims}, and its template has {dims}"
            )
        _check_shape(result, result.dims, sizes)
        for dim in dims:
            if labels[dim] is None or dim not in result.indexes:
                continue
            if not result.indexes[dim].equals(labels[dim][as_in_input.get(dim, slice(None))]):
                raise ValueError(f"it returned other labels along {dim} than its template has")
        for key in added.keys() & result.coords.keys():
            expected = added[key].isel(as_in_input, missing_dims="ignore")
            if not expected.broadcast_equals(result.coords[key].variable):
                raise ValueError(
                    f"it returned another coordinate {key} than its template has. If that depends "
                    "on the values, return it as a variable."
                )
        for coordinates, variables, _ in inputs:
            if variables is not None:
                given = coordinates.isel(cuts, missing_dims="ignore")
                check_coordinates(result, given, [*as_in_input])
        values: Any = with_dims(result.values, result.dims, [*new, *kept])
        if units is None:
            values = values.view(_Described)
            values.stated = _stated(result)
        elif name in units and (found := result.attrs.get("units")) != units[name]:
            raise ValueError(f"it returned the units {found!r}, and in its trial {units[name]!r}")
        results.append(values)
    return results


def _as_inherited(value: Any) -> Any:
    """`value`. If it is an xarray object, its descriptions no longer count as stated."""
    import xarray as xr

    if isinstance(value, xr.DataArray | xr.Dataset | xr.Variable):
        for own in (value, *(value.data_vars.values() if isinstance(value, xr.Dataset) else ())):
            own.attrs = own.attrs | {key: _Inherited(text) for key, text in _stated(own).items()}
    return value


def _let_arithmetic_state_nothing() -> None:
    """Changes xarray in the process of a trial, which ends with it.

    The newest xarray passes attributes on through `tg_mean(x) - 273.15` and `x * cos(x.lat)`, and
    so do its methods that change units.
    """
    import xarray as xr

    def inheriting(method: Callable[..., Any]) -> Callable[..., Any]:
        return functools.wraps(method)(lambda *args, **kwds: _as_inherited(method(*args, **kwds)))

    operators = [f"__{side}{name}__" for name in _OPERATORS.split() for side in ("", "r", "i")]
    for kind in (xr.DataArray, xr.Dataset, xr.Variable):
        for name in (*operators, *_CHANGE_UNITS.split()):
            if method := getattr(kind, name, None):
                setattr(kind, name, inheriting(method))


def _stated(array: Any) -> dict[str, str]:
    """The descriptions of `array`, but for those that it has merely inherited."""
    found = {key: array.attrs.get(key) for key in _DESCRIPTIONS}
    texts = {key: text for key, text in found.items() if isinstance(text, str)}
    return {key: str(text) for key, text in texts.items() if not isinstance(text, _Inherited)}


def check_coordinates(result: Any, given: Any, kept: Dims) -> None:
    """Raises if `result` has changed a coordinate that the engine will copy from `given`."""
    for name, own in given.coords.items():
        is_copied = name in result.coords and name not in result.dims and set(own.dims) <= set(kept)
        if is_copied and not own.variable.broadcast_equals(result.coords[name].variable):
            raise ValueError(
                f"it changes the coordinate {name}, which the result takes from the input. "
                "Leave it as it is, and assign it to the computed result."
            )


def as_array(dataset: Any, *, name: str | None) -> Any:
    """The one variable of `dataset`, under its own `name`."""
    (array,) = dataset.data_vars.values()
    return array.rename(name)


def unrounded(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    adapter: Callable[..., list[np.ndarray]],
    dtypes: Sequence[str],
) -> list[np.ndarray]:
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


def fresh(value: Any) -> Any:
    """A copy of all data in `value`. Functions, sentinels and what cannot be copied are shared.

    So are random generators, whose copies would give every cell the same numbers.
    """
    kind = type(value)
    if kind in (list, tuple):
        return kind(map(fresh, value))
    if kind is dict:
        return {key: fresh(item) for key, item in value.items()}
    if kind is functools.partial:
        return kind(value.func, *fresh(value.args), **fresh(value.keywords))
    if kind is object or callable(value) or isinstance(value, GENERATORS):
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


def _check_shape(result: Any, dims: Dims, sizes: Mapping[str, int]) -> None:
    expected = [sizes.get(dim) for dim in dims]
    if len(dims) != result.ndim or any(
        length not in (None, actual) for length, actual in zip(expected, result.shape, strict=True)
    ):
        described = ", ".join(f"{dim}: {sizes.get(dim, 'any')}" for dim in dims)
        raise ValueError(f"it returned the shape {result.shape}, and must return ({described})")
