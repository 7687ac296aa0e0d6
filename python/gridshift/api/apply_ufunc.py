"""xarray's `apply_ufunc`: a function of NumPy arrays that are whole along their core dimensions."""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from types import FunctionType
from typing import Any, Literal

import numpy as np
import xarray as xr
from numpy.typing import DTypeLike

from gridshift.api import function_call
from gridshift.api.dataset import DataArray, Dataset
from gridshift.api.function_call import Arguments, FunctionCall, in_memory
from gridshift.api.in_memory import or_xarrays
from gridshift.api.units import QUANTITY, without
from gridshift.errors import RequestRefused
from gridshift.udf import adapters
from gridshift.udf.function import Function, function

_LOOP_BLOCKS = 64
_LOOP_BLOCK_CELLS = 32, 256
"""A loop in Python may take long for each cell, so few cells are cut into `_LOOP_BLOCKS` blocks of
such a size. The engine's own tiles have at least 256 cells."""


@or_xarrays
def apply_ufunc(
    func: Callable[..., Any],
    *args: Any,
    input_core_dims: Sequence[Sequence[str]] | None = None,
    output_core_dims: Sequence[Sequence[str]] = ((),),
    exclude_dims: Collection[str] = frozenset(),
    vectorize: bool = False,
    join: Literal["exact"] = "exact",
    keep_attrs: bool | None = None,
    kwargs: Mapping[str, Any] | None = None,
    dask: Literal["forbidden", "allowed", "parallelized"] = "forbidden",
    output_dtypes: Sequence[DTypeLike] | None = None,
    output_sizes: Mapping[str, int] | None = None,
    dask_gufunc_kwargs: Mapping[str, Any] | None = None,
) -> Any:
    """Applies `func` at the nodes, as `xarray.apply_ufunc` does.

    `func` gets NumPy arrays with the core dimensions last. As in xarray, they are whole, which only
    small ones can be. With `dask="parallelized"` it may get any part of the other dimensions, and
    must treat their cells independently. So it may with `vectorize`, or if it is a NumPy ufunc.

    `args` are lazy arrays, small xarray objects, or scalars. Types and sizes that are not given are
    found by a trial on a small sample. `gridshift.function` sets limits on memory and time.
    """
    if dask not in ("forbidden", "allowed", "parallelized"):
        raise RequestRefused(f'dask must be "parallelized", "allowed" or "forbidden", not {dask!r}')
    input_core_dims = [()] * len(args) if input_core_dims is None else input_core_dims
    if len(input_core_dims) != len(args):
        raise RequestRefused(f"input_core_dims needs a list for each of the {len(args)} arguments")
    if join != "exact" or keep_attrs not in (None, True, False, "override", "drop"):
        raise RequestRefused('join must be "exact", and keep_attrs True or False')
    if unknown := {*(dask_gufunc_kwargs or ())} - {"output_sizes", "allow_rechunk", "meta"}:
        raise RequestRefused(f"apply_ufunc has no {min(unknown)!r} in dask_gufunc_kwargs")
    udf = function(func)
    if output_dtypes is None and udf.dtype is not None:
        output_dtypes = [udf.dtype] * len(output_core_dims)
    signature = _Signature(
        udf=udf,
        kwargs=kwargs or {},
        inputs=[tuple(core) for core in input_core_dims],
        outputs=[tuple(core) for core in output_core_dims],
        excluded=frozenset(exclude_dims),
        vectorize=vectorize,
        may_cut=dask == "parallelized" or vectorize or _is_elementwise(udf.func, kwargs),
        dtypes=None if output_dtypes is None else list(np.atleast_1d(output_dtypes)),  # type: ignore[arg-type]
        sizes={**(output_sizes or {}), **(dask_gufunc_kwargs or {}).get("output_sizes", {})},
        keeps_attrs=keep_attrs not in (False, "drop"),
    )
    results: Sequence[Any]
    if datasets := [arg for arg in args if isinstance(arg, Dataset | xr.Dataset)]:
        if any(set(other) != set(datasets[0]) for other in datasets):
            raise RequestRefused(
                "the Datasets have different variables\n  Select the same of each."
            )
        names, is_dataset = (
            list(datasets[0]),
            [any(arg is dataset for dataset in datasets) for arg in args],
        )
        by_name = [
            _Call(signature, [a[name] if d else a for a, d in zip(args, is_dataset, strict=True)])
            for name in names
        ]
        outputs = zip(*(call.results() for call in by_name), strict=True)
        results = [
            Dataset(dict(zip(names, arrays, strict=True)))._made_of(*datasets) for arrays in outputs
        ]
    else:
        results = _Call(signature, args).results()
    return tuple(results) if results[1:] else results[0]


def _is_elementwise(func: Callable[..., Any], kwargs: Mapping[str, Any] | None) -> bool:
    """Whether NumPy itself loops over the elements. A keyword could be an array for all of them."""
    return isinstance(func, np.ufunc | np.vectorize) and func.signature is None and not kwargs


@dataclass(frozen=True)
class _Signature:
    """The arguments of `apply_ufunc`, but for the arrays."""

    udf: Function
    kwargs: Mapping[str, Any]
    inputs: Sequence[tuple[str, ...]]
    outputs: Sequence[tuple[str, ...]]
    excluded: frozenset[str]
    vectorize: bool
    may_cut: bool
    """Whether the function may be given parts of the dimensions that are not core ones."""
    dtypes: Sequence[DTypeLike] | None
    sizes: Mapping[str, int]
    keeps_attrs: bool

    def func(self) -> Callable[..., Any]:
        """The function with its keywords, which loops over the cells if it is to be vectorized."""
        func = self.udf.func
        if self.kwargs or not isinstance(func, FunctionType):  # Otherwise there is nothing to copy.
            func = functools.partial(adapters.call_on_copies, func, dict(self.kwargs))
        if not self.vectorize:
            return func
        numbers: dict[tuple[str, int], int] = {}

        def spell(place: int, core: Sequence[str]) -> str:
            keys = [(dim, place if dim in self.excluded else -1) for dim in core]
            return f"({','.join(f'd{numbers.setdefault(key, len(numbers))}' for key in keys)})"

        spelled = [spell(*own) for own in enumerate([*self.inputs, *self.outputs])]
        inputs, outputs = spelled[: len(self.inputs)], spelled[len(self.inputs) :]
        signature = f"{','.join(inputs)}->{','.join(outputs)}" if numbers else None
        return functools.partial(
            adapters.vectorized,
            func=func,
            signature=signature,
            dtypes=self.dtypes,
            output_count=len(self.outputs),
        )


class _Call:
    """One call of a function on DataArrays."""

    def __init__(self, signature: _Signature, args: Sequence[Any]) -> None:
        # An argument that is in memory meets the lazy ones by position.
        held = {dim for arg in args if isinstance(arg, xr.DataArray) for dim in arg.dims}
        args = [
            arg._meeting(*args)._pinned(held) if isinstance(arg, DataArray) else arg for arg in args
        ]
        self._signature, self._args = signature, args
        if not any(isinstance(arg, DataArray) for arg in args):
            raise RequestRefused("none of the arguments is lazy\n  Use xarray.apply_ufunc.")
        self._core = {dim for core in signature.inputs for dim in core}
        dims = (str(dim) for arg in args for dim in getattr(arg, "dims", ()))
        self._loop_dims = [dim for dim in dict.fromkeys(dims) if dim not in self._core]
        self._arguments = Arguments(args, signature.excluded)
        self._check()

    def _check(self) -> None:
        for place, (arg, core) in enumerate(zip(self._args, self._signature.inputs, strict=True)):
            if isinstance(arg, np.ndarray) and arg.ndim > len(core):
                raise RequestRefused(
                    f"argument {place} is a NumPy array, which cannot be cut into blocks\n"
                    "  Make it a DataArray, or pass it in kwargs."
                )
            if hasattr(arg, "dims") and set(core) != self._core.intersection(arg.dims):
                raise RequestRefused(
                    f"argument {place} has {arg.dims}, and the core dimensions {core}"
                    "\n  It must have all of its own, and none that are only another argument's."
                )
        if made := set(self._loop_dims).intersection(sum(self._signature.outputs, ())):
            raise RequestRefused(f"{made} must be in input_core_dims, to be in output_core_dims")
        if self._loop_dims and not self._signature.may_cut:
            function_call.check_can_be_whole(
                self._signature.udf,
                max(array.template.size for array in self._arguments.arrays),
                f'Pass dask="parallelized" if it treats each cell of {self._loop_dims} by itself.'
                " Name the dimensions along which it works in input_core_dims.",
            )

    def results(self) -> list[DataArray]:
        """An array for each output. All come from one operator, and so from the same calls."""
        signature, arguments, udf = self._signature, self._arguments, self._signature.udf
        cut = [dim for dim in self._loop_dims if signature.may_cut and dim in arguments.sizes]
        lengths = arguments.sizes | dict.fromkeys(cut, 1)
        if signature.vectorize:
            udf = replace(udf, block_elements=self._loop_block_elements(cut))
        sample, adapter = (
            function_call.small_sample(arguments.stand_ins(), lengths),
            self._adapter(),
        )
        sizes = {
            str(dim): size
            for arg in self._args
            for dim, size in getattr(arg, "sizes", {}).items()
            if dim not in signature.excluded
        } | dict(signature.sizes)
        unknown = [dim for core in signature.outputs for dim in core if dim not in sizes]
        dtypes, tried = signature.dtypes or [np.float64] * len(signature.outputs), None
        if unknown or not signature.dtypes:
            tried = udf.try_on(adapter, sample)
            if tried.outcome:
                dtypes = signature.dtypes or [result.dtype for result in tried.outcome.results]
                for core, result in zip(signature.outputs, tried.outcome.results, strict=True):
                    sizes = dict(zip(core[::-1], result.shape[::-1], strict=False)) | sizes
            if unknown := [dim for dim in unknown if dim not in sizes]:
                raise RequestRefused(
                    f"the lengths of {unknown} are unknown, since a trial of the function on "
                    f"stand-in values gave none\n  Give them in output_sizes."
                    + f"\n  {tried.error}".rstrip()
                )
        templates = self._templates(dtypes, sizes)
        call = FunctionCall(arguments, {(at, None): own for at, own in enumerate(templates)})
        whole = sorted(call.kept.difference(cut))
        variables = call.variables(
            udf, adapter, tried or sample, may_round=bool(signature.dtypes), whole=whole
        )
        udf.end_call()
        arrays = [DataArray._of({variable.name: variable}) for variable in variables]
        for array, template in zip(arrays, templates, strict=True):
            array._is_named = template.name is not None
        return arrays

    def _loop_block_elements(self, cut: Collection[str]) -> int | None:
        """The block of a vectorized function. None if the engine's own tiles are many enough."""
        sizes, (fewest, most) = self._arguments.sizes, _LOOP_BLOCK_CELLS
        cells = max(math.prod(sizes[dim] for dim in cut) // _LOOP_BLOCKS, fewest)
        each = ({*array.names.values()}.difference(cut) for array in self._arguments.arrays)
        cell_elements = sum(math.prod(sizes[dim] for dim in core) for core in each)
        return cells * cell_elements if cells < most else None

    def _templates(
        self, dtypes: Sequence[DTypeLike], sizes: Mapping[str, int]
    ) -> list[xr.DataArray]:
        """What xarray makes of results with these types and sizes, but without their units."""
        signature = self._signature
        if len(dtypes) != len(signature.outputs):
            raise RequestRefused("output_dtypes needs a type for each list in output_core_dims")
        zeros = [
            np.broadcast_to(np.zeros((), dtype), [sizes[dim] for dim in (*self._loop_dims, *core)])
            for dtype, core in zip(dtypes, signature.outputs, strict=True)
        ]
        try:
            made = xr.apply_ufunc(
                lambda *_: tuple(zeros) if zeros[1:] else zeros[0],
                *map(in_memory, self._args),
                input_core_dims=signature.inputs,
                output_core_dims=signature.outputs,
                exclude_dims=set(signature.excluded),
                keep_attrs=signature.keeps_attrs,
                dask="allowed",
            )
        except ValueError as error:
            raise RequestRefused(f"cannot apply {signature.udf.name}: {error}") from None
        templates = [*made] if zeros[1:] else [made]
        for template in templates:
            template.attrs = without(QUANTITY, template.attrs)
        return templates

    def _adapter(self) -> Any:
        # A block may still have the axis of which a lazy argument has selected one element.
        in_plan = {dim: dim for dim in self._arguments.sizes}
        lazy, inputs = iter(self._arguments.arrays), list[tuple[Any, ...]]()
        for arg, core in zip(self._args, self._signature.inputs, strict=True):
            if not hasattr(arg, "dims"):
                inputs.append((arg, None, []))
                continue
            names = next(lazy).names if isinstance(arg, DataArray) else in_plan
            dims, own_core = (
                [names.get(dim, f"in memory/{dim}") for dim in own] for own in (arg.dims, core)
            )
            inputs.append((None if isinstance(arg, DataArray) else arg.values, dims, own_core))
        return functools.partial(
            adapters.ufunc,
            func=self._signature.func(),
            inputs=inputs,
            loop_dims=[in_plan.get(dim, f"in memory/{dim}") for dim in self._loop_dims],
            output_count=len(self._signature.outputs),
        )
