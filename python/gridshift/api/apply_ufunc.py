"""xarray's `apply_ufunc`: a function of NumPy arrays that are whole along their core dimensions."""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
import xarray as xr
from numpy.typing import DTypeLike

from gridshift.api import user_functions
from gridshift.api.dataset import DataArray, Dataset
from gridshift.api.units import QUANTITY, without
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.udf import adapters
from gridshift.udf.function import Function, function, stored_type
from gridshift.udf.trial import Sample, Trial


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


def _differ(arrays: list[DataArray], dim: str) -> bool:
    indexes = [array[dim].to_index() for array in arrays if dim in array.dims]
    return not all(index.equals(indexes[0]) for index in indexes)


def _of_one_length(arrays: list[DataArray], dim: str) -> list[DataArray]:
    """`arrays` without labels along `dim`, and padded there, so that one tile holds them all."""
    longest = max(array.sizes.get(dim, 0) for array in arrays)

    def padded(array: DataArray) -> DataArray:
        along = [name for name, labels in array.coords.items() if dim in labels.dims]
        array = array._pinned([dim])._without_coordinates(along)
        return array.isel({dim: np.arange(longest) % array.sizes[dim]})

    return [padded(array) if dim in array.dims else array for array in arrays]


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
        func = functools.partial(adapters.call_on_copies, self.udf.func, dict(self.kwargs))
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
        self._lazy = [arg for arg in args if isinstance(arg, DataArray)]
        if not self._lazy:
            raise RequestRefused("none of the arguments is lazy\n  Use xarray.apply_ufunc.")
        self._templates = [arg._template() if isinstance(arg, DataArray) else arg for arg in args]
        self._arrays: list[Any] = [
            template
            for template in self._templates
            if isinstance(template, xr.DataArray | xr.Variable)
        ]
        self._padded = [dim for dim in sorted(signature.excluded) if _differ(self._lazy, dim)]
        for dim in self._padded:
            self._lazy = _of_one_length(self._lazy, dim)
        self._variables = [array._operand("") for array in self._lazy]
        self._sizes = {str(dim): size for own in self._lazy for dim, size in own.sizes.items()}
        self._core = list(dict.fromkeys(dim for core in signature.inputs for dim in core))
        every_dim = dict.fromkeys(str(dim) for array in self._arrays for dim in array.dims)
        self._loop_dims = [dim for dim in every_dim if dim not in self._core]
        self._cut_dims = self._loop_dims if signature.may_cut else []
        self._check()

    def _check(self) -> None:
        for place, (arg, core) in enumerate(
            zip(self._templates, self._signature.inputs, strict=True)
        ):
            if isinstance(arg, np.ndarray) and arg.ndim > len(core):
                raise RequestRefused(
                    f"argument {place} is a NumPy array, which cannot be cut into blocks\n"
                    "  Make it a DataArray, or pass it in kwargs."
                )
            if hasattr(arg, "dims") and set(core) != set(arg.dims).intersection(self._core):
                raise RequestRefused(
                    f"argument {place} has {arg.dims}, and the core dimensions {core}"
                    "\n  It must have all of its own, and none that are only another argument's."
                )
        if unknown := [dim for dim in self._loop_dims if dim not in self._sizes]:
            raise RequestRefused(f"no lazy argument has {unknown}\n  Make them core dimensions.")
        if made := set(self._loop_dims).intersection(sum(self._signature.outputs, ())):
            raise RequestRefused(f"{made} must be in input_core_dims, to be in output_core_dims")
        elements = math.prod(self._sizes.values())
        if self._loop_dims and not self._cut_dims:
            user_functions.check_can_be_whole(
                self._signature.udf,
                elements,
                f'Pass dask="parallelized" if it treats each cell of {self._loop_dims} by itself.'
                " Name the dimensions along which it works in input_core_dims.",
            )
        arrays = [xr.DataArray(array) for array in self._arrays]
        try:
            xr.align(*arrays, join="exact", copy=False, exclude=self._signature.excluded)
        except ValueError as error:
            raise RequestRefused(f"the arguments do not match: {error}") from None

    def results(self) -> list[DataArray]:
        """An array for each output. All come from one operator, and so from the same calls."""
        names = {getattr(array, "name", None) for array in self._named_arguments()}
        arrays = [DataArray._of({variable.name: variable}) for variable in self._outputs()]
        for array in arrays:
            array._is_named = None not in names and (len(names) == 1 or self._signature.keeps_attrs)
        self._signature.udf.end_call()
        return arrays

    def _named_arguments(self) -> list[Any]:
        named = [arg for arg in self._args if isinstance(arg, DataArray | xr.DataArray)]
        return named[:1] if self._signature.keeps_attrs else named

    def _is_kept(self, dim: str) -> bool:
        return dim in self._sizes and dim not in self._signature.excluded

    def _outputs(self) -> list[Variable]:
        signature, udf = self._signature, self._signature.udf
        numbers = range(len(signature.outputs))
        kept_by_each = [{*filter(self._is_kept, core)} for core in signature.outputs]
        kept = set.intersection(*kept_by_each)
        over = [dim for dim in self._core if dim in self._sizes and dim not in kept]
        new = {
            number: [dim for dim in signature.outputs[number] if dim not in kept]
            for number in numbers
        }
        sizes = {
            str(dim): size
            for array in self._arrays
            for dim, size in array.sizes.items()
            if dim not in signature.excluded
        } | dict(signature.sizes)
        dtypes = signature.dtypes and [signature.dtypes[number] for number in numbers]
        is_known = dtypes and all(dim in sizes for dims in new.values() for dim in dims)
        sample, tried = self._sample(), None
        if not is_known or not udf.memory_bytes:
            tried = udf.try_on_sample(self._adapter(over, new, {}), sample)
        if not is_known:
            dtypes = dtypes or [dtype for dtype, _ in self._results_of(tried, new, sizes)]
            for dims, (_, shape) in zip(
                new.values(), self._results_of(tried, new, sizes), strict=True
            ):
                sizes = dict(zip(dims, shape, strict=False)) | sizes
        assert dtypes
        outputs = [
            (
                self._output(dtype, new[number], sizes),
                [*self._loop_dims, *signature.outputs[number]],
            )
            for number, dtype in zip(numbers, dtypes, strict=True)
        ]
        made = {dim: sizes[dim] for dims in new.values() for dim in dims}
        lazy = [*zip(self._variables, (own._template() for own in self._lazy), strict=True)]
        adapter = self._adapter(over, new, made)
        if not signature.dtypes:
            stored = [output["dtype"] for output, _ in outputs]
            adapter = functools.partial(adapters.unrounded, adapter=adapter, dtypes=stored)
        whole = [*kept, *(dim for dim in self._loop_dims if dim not in self._cut_dims)]
        variables = user_functions.call(
            self._variables,
            outputs,
            over=over,
            whole=sorted(whole),
            code=user_functions.code(udf, adapter, lazy, tried),
        )
        variables = [
            user_functions.with_coordinates_along(own - kept, variable, lazy)
            for own, variable in zip(kept_by_each, variables, strict=True)
        ]
        return (
            variables if signature.keeps_attrs else [*map(Variable.without_attributes, variables)]
        )

    def _sample(self) -> Sample:
        dtypes = [array.dtype.name for array in self._lazy]
        return Sample(dtypes, self._sizes | dict.fromkeys(self._cut_dims, 1))

    def _results_of(
        self, tried: Trial | None, new: Mapping[int, Sequence[str]], sizes: Mapping[str, int]
    ) -> Sequence[tuple[DTypeLike, Sequence[int]]]:
        """What the trial has returned. If it has failed, float64 is assumed, but no size."""
        assert tried is not None
        unknown = [dim for dims in new.values() for dim in dims if dim not in sizes]
        if unknown and not tried.results:
            raise RequestRefused(
                f"the lengths of {unknown} are unknown, since a trial of the function on a "
                f"random sample failed with {tried.error}\n  Give them in output_sizes."
            )
        return tried.results or [(np.float64, [])] * len(new)

    def _output(
        self, dtype: DTypeLike, new: Sequence[str], sizes: Mapping[str, int]
    ) -> dict[str, Any]:
        def labels(dim: str) -> xr.DataArray | None:
            having = (own for own in self._arrays if dim in getattr(own, "indexes", ()))
            is_of_own_labels = dim in self._signature.excluded or dim in self._sizes
            found = None if is_of_own_labels else next(having, None)
            return None if found is None else found[dim]

        first = next(own for own in self._args if hasattr(own, "dims"))
        attributes = first.attrs if self._signature.keeps_attrs else {}
        return {
            "name": getattr(first, "name", None) or self._variables[0].name,
            "dtype": stored_type(dtype, self._signature.udf.name),
            "new_dims": [user_functions.new_dimension(dim, sizes[dim], labels(dim)) for dim in new],
            "attributes": user_functions.plain_attributes(without(QUANTITY, attributes)),
        }

    def _adapter(
        self, over: Sequence[str], new: Mapping[int, Sequence[str]], sizes: Mapping[str, int]
    ) -> Any:
        def name(dim: Any) -> str:
            # A block may still have the axis of which a lazy argument has selected one element.
            return str(dim) if dim in self._sizes else f"in memory/{dim}"

        def described(arg: Any, core: Sequence[str]) -> tuple[Any, Any, Any]:
            if not hasattr(arg, "dims"):
                return arg, None, {}
            is_lazy = isinstance(arg, DataArray)
            lengths = {name(dim): arg.sizes[dim] if dim in self._padded else None for dim in core}
            return None if is_lazy else arg.values, [*map(name, arg.sizes)], lengths

        return functools.partial(
            adapters.ufunc,
            func=self._signature.func(),
            inputs=list(map(described, self._args, self._signature.inputs)),
            loop_dims=self._loop_dims,
            outputs={number: (self._signature.outputs[number], new[number]) for number in new},
            output_count=len(self._signature.outputs),
            over=over,
            sizes=sizes,
        )
