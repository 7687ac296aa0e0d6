"""`apply`: any function of xarray objects, on tiles that are whole along some dimensions."""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from types import EllipsisType
from typing import Any

import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.dataset import DataArray, Dataset, as_lazy
from gridshift.api.function_call import Arguments, FunctionCall, in_memory, template
from gridshift.api.inference import Inference
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.udf import blocks, quantities, stand_ins
from gridshift.udf.adapters import replaced
from gridshift.udf.function import Function, function
from gridshift.udf.stand_ins import Sample

_BLOCK_ELEMENTS = 1 << 23
"""xclim takes 0.2 s for any call, and twice that more for so many elements (journal 4402)."""
_MAX_PICKLED_BYTES = 256 << 10
"""A larger array of the cells is not sent with the function, which every process holds whole."""
_MAX_CELL_ELEMENTS = 1 << 27
"""The most elements of an argument that a function may need at once."""
_MAX_SAMPLE_ELEMENTS = 1 << 23
"""Above this, a trial has one cell, and not two along each dimension."""


def apply(
    func: Callable[..., Any],
    /,
    *args: Any,
    along: str | Iterable[str] | EllipsisType,
    **kwargs: Any,
) -> Any:
    """Calls `func(*args, **kwargs)` at the nodes, on xarray objects that hold some of the cells.

    It returns a DataArray, a Dataset or a tuple of those, and so does this, lazily. Their shapes,
    coordinates and attributes come from a trial with the real labels and stand-in values, and a
    block that does not match them fails the job.

    Parameters
    ----------
    args, kwargs
        Lazy arrays and Datasets, xarray objects and any other values, also in lists and dicts.
    along
        The dimensions that `func` gets whole: a name, a list, or `[]` for none. The arguments may
        have different labels along them, and the result any. `func` must keep all other dimensions,
        and treat each of their cells by itself.
    """
    return applied(replace(function(func), block_elements=_BLOCK_ELEMENTS), args, kwargs, along)


def applied(
    udf: Function,
    args: Sequence[Any],
    kwargs: dict[str, Any],
    along: str | Iterable[str] | EllipsisType,
) -> Any:
    """`apply`. Only `udf` knows where its trial runs, and how it reaches the nodes."""
    bound, given = _pinned(functools.partial(udf.func, *args, **kwargs))
    if not (lazy := [own for own in given if isinstance(own, Computation)]):
        return bound()
    inputs = [own for own in map(in_memory, given) if isinstance(own, blocks.Part)]
    core = _core_dims(along, inputs)
    cut = {dim for own in lazy for dim in own.sizes} - {*core}
    if large := {id(own): _as_data(own, lazy[0]._source) for own in given if _is_large(own, cut)}:
        core += [dim for own in large.values() for dim in own.dims if dim not in cut]
        bound, given = _pinned(replaced(bound, lambda value: large.get(id(value), value)))
    arguments = Arguments(given, core)
    sample = _sample(udf, arguments, core)
    adapter = functools.partial(
        blocks.call, bound=replaced(bound, arguments.sent), cut=[*sample.cells]
    )
    task = functools.partial(quantities.watching, stand_ins.on_other_cells)
    tried = udf.try_on(adapter, sample, task)
    if (outcome := tried.outcome) is None:
        raise RequestRefused(
            f"the function {udf.name} fails on stand-in values, so its result is unknown\n  "
            + tried.error.replace("\n", "\n  ")
        )
    inferred = Inference(udf.name, inputs, sample, outcome)
    templates = {
        key: template(
            own.sizes, own.dtype if udf.dtype is None else udf.dtype, own, own.coords.variables
        )
        for key, own in inferred.arrays.items()
    }
    call = FunctionCall(arguments, templates)
    lacking, parted = sorted(sample.cells.keys() - call.kept), call.kept.intersection(sample.cells)
    if lacking:
        reason = f"Some of its variables lack {lacking}, so it gets all of that. Leave them out."
        _check_fits(udf, arguments, parted, reason)
    if parted and not udf.per_cell and (outcome.mixes_cells or outcome.mixes_missing_cells):
        if lacking:  # It may mix cells only along those, which it gets whole.
            return applied(udf, args, kwargs, [*core, *lacking])
        if outcome.mixes_cells:
            raise RequestRefused(
                f"the result of {udf.name} for one cell of {[*sample.cells]} depends on the other "
                "cells\n  Add the dimensions that it works along to `along`."
            )
        adapter = functools.partial(blocks.on_complete_values, adapter=adapter)
    of_parts = [part.checked for part in inferred.parts]
    variables = call.variables(
        udf,
        call.checked(adapter, inferred.checked, of_parts=of_parts, model="trial"),
        tried,
        may_round=udf.dtype is not None,
        whole=sorted(call.kept.difference(sample.cells)),
    )
    udf.end_call()
    results = []
    for place, part in enumerate(outcome.results):
        made = {
            name: own for (at, name), own in zip(templates, variables, strict=True) if at == place
        }
        results.append(_lazy_like(part, made, inferred.parts[place].stored, given))
    return tuple(results) if isinstance(outcome.results, tuple) else results[0]


def _pinned(bound: functools.partial[Any]) -> tuple[functools.partial[Any], list[Any]]:
    """`bound` with lazy arguments that must keep today's labels, and all of its distinct arguments.

    Each block's coordinates are cut by position from those that are known now.
    """
    given: dict[int, Any] = {}
    replaced(bound, lambda value: given.setdefault(id(value), value))
    for key, value in given.items():
        if isinstance(value, Computation):
            if not isinstance(value, DataArray | Dataset):
                raise RequestRefused(f"a function cannot get a lazy {type(value).__name__}")
            given[key] = value._meeting(*given.values())._pinned(value.sizes, value.coords)
    return replaced(bound, lambda value: given[id(value)]), [*given.values()]


def _is_large(value: Any, cut: Collection[Any]) -> bool:
    """Whether `value` is an array in memory of which each block had better get only its part."""
    is_numbers = isinstance(value, xr.DataArray) and value.dtype.kind in "biuf"
    return (
        is_numbers and value.nbytes > _MAX_PICKLED_BYTES and any(dim in cut for dim in value.dims)
    )


def _as_data(array: xr.DataArray, source: str) -> DataArray:
    """`array` as a lazy one, whose values are attached to a job of this `source`."""
    lazy: DataArray = as_lazy(array)
    return lazy._each(lambda own: replace(own, source=source)).assign_attrs(array.attrs)


def _core_dims(along: Any, inputs: Sequence[blocks.Part]) -> list[str]:
    dims = [*dict.fromkeys(str(dim) for own in inputs for dim in own.dims)]
    if along is ...:
        return dims
    names = [*along] if isinstance(along, Iterable) and not isinstance(along, str) else [along]
    if unknown := [name for name in names if name not in dims]:
        raise RequestRefused(
            f"along has {unknown[0]!r}, and the arguments have the dimensions {dims}\n"
            "  Name those that the function works along, or pass [] for none."
        )
    return names


def _sample(udf: Function, arguments: Arguments, core: Collection[str]) -> Sample:
    """Two cells along each dimension that may be cut."""
    dims = (dim for array in arguments.arrays for dim in array.names if dim not in core)
    cells = {dim: arguments.sizes[dim] for dim in dims if arguments.sizes[dim] > 1}
    elements = _check_fits(udf, arguments, cells, "Name fewer dimensions in `along`.")
    length = 2 if elements << len(cells) <= _MAX_SAMPLE_ELEMENTS else 1
    sizes = arguments.sizes | dict.fromkeys(cells, length)
    return Sample(arguments.stand_ins(have_units=True), sizes, cells)


def _check_fits(udf: Function, arguments: Arguments, cut: Collection[str], advice: str) -> int:
    """The most elements that an argument has in one cell of the dimensions that are `cut`."""
    elements = max(
        math.prod(size for dim, size in array.template.sizes.items() if dim not in cut)
        for array in arguments.arrays
    )
    if elements > _MAX_CELL_ELEMENTS:
        raise RequestRefused(
            f"the function {udf.name} would need {elements:,} elements at once\n  {advice}"
        )
    return elements


def _lazy_like(
    part: blocks.Part,
    variables: dict[Any, Variable],
    attributes: dict[str, Any],
    given: Sequence[Any],
) -> DataArray | Dataset:
    """The lazy object of the `variables` that the function has returned in this `part`."""
    if isinstance(part, xr.DataArray):
        array = DataArray._of({variables[None].name: variables[None]})
        array._is_named = part.name is not None
        return array
    dataset = Dataset._of(variables)._made_of(*given)
    dataset._attributes = attributes
    return dataset
