"""xarray's `map_blocks`: a function of xarray objects, which is called on each chunk."""

from __future__ import annotations

import functools
import re
import warnings
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api import user_functions
from gridshift.api.blocks import is_one_chunk, with_xarrays_chunks
from gridshift.api.computation import Computation
from gridshift.api.operands import holding
from gridshift.api.units import QUANTITY, UNITS, without
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.udf import adapters
from gridshift.udf.function import function, stored_type
from gridshift.udf.trial import Sample, Trial

_UNNAMED = "__array__"
_PROBES = (1e9, -1e9, np.nan)
"""Values that change a sum, or a count of what is above a threshold, below it or missing."""
_TIME_OF_DAY = re.compile(r"\d:\d\d")


class MapBlocks:
    """One call of `map_blocks`. `args` begin with the lazy object that it is called on."""

    def __init__(
        self,
        func: Callable[..., Any],
        args: Sequence[Any],
        kwargs: Mapping[str, Any],
        template: Any,
    ) -> None:
        if any(isinstance(value, Computation) for value in kwargs.values()):
            raise RequestRefused("kwargs cannot hold lazy arrays\n  Pass them in args.")
        # Each block's coordinates are cut by position from those that are known now.
        args = [
            arg._pinned(arg.sizes, arg.coords) if isinstance(arg, Computation) else arg
            for arg in args
        ]
        self._udf, self._args, self._kwargs = function(func), args, kwargs
        self._lazy = [
            (variable, _arrays_of(arg)[name if _is_dataset(arg) else None])
            for arg in args
            if isinstance(arg, Computation)
            for name, variable in arg._variables.items()
        ]
        self._sizes = {dim: size for _, array in self._lazy for dim, size in array.sizes.items()}
        self._indexes = {dim: at for _, array in self._lazy for dim, at in array.indexes.items()}
        objects = [own for own in map(_in_memory, args) if _is_xarray(own)]
        try:
            xr.align(*objects, join="exact", copy=False)
        except ValueError as error:
            raise RequestRefused(f"the arguments do not match: {error}") from None
        self.template = self._inferred_template() if template is None else _in_memory(template)
        if isinstance(template, Computation) and _is_dataset(template):
            self.template = self.template[list(template._variables)]
        if not _is_xarray(self.template):
            raise RequestRefused("the template must be a DataArray or a Dataset")
        known = {*self.template.dims, *(name for _, array in self._lazy for name in array.coords)}
        self._added = {
            str(name): labels.compute()
            for name, labels in self.template.coords.variables.items()
            # Of an empty block a function makes empty coordinates, or NaN.
            if name not in known and (template is not None or labels.notnull().any())
        }
        if template is None and self._added:
            self._added = self._constants_among(self._added)

    def _constants_among(self, guessed: Mapping[str, Any]) -> dict[str, xr.Variable]:
        """Those coordinates of an empty block's result that small blocks give too."""

        def small(arg: Any, value: float) -> Any:
            if not _is_xarray(own := _in_memory(arg)):
                return adapters.fresh(own)
            own = own.isel(dict.fromkeys(own.dims, slice(2)))
            return xr.full_like(own, value, float) if isinstance(arg, Computation) else own.copy()

        try:
            with warnings.catch_warnings(action="ignore"):
                blocks = ([small(arg, value) for arg in self._args] for value in _PROBES)
                found = [
                    adapters.call_on_copies(self._udf.func, dict(self._kwargs), *block).coords
                    for block in blocks
                ]
        except Exception:  # It may need larger blocks.
            return {}
        return {
            name: labels
            for name, labels in guessed.items()
            if all(name in own and labels.equals(own[name].variable) for own in found)
            and not _TIME_OF_DAY.search(str(labels.values))  # The clock may not have ticked yet.
        }

    def variables(self) -> dict[str, Variable]:
        """The variables of the result. Those that need the same blocks are one operator."""
        arguments = [variable for variable, _ in self._lazy]
        cut = {dim for dim, n in self._sizes.items() if not is_one_chunk(arguments, str(dim), n)}
        by_cut: dict[frozenset[Hashable], list[str | None]] = {}
        for name, array in _arrays_of(self.template).items():
            by_cut.setdefault(self._kept_by(array) & cut, []).append(name)
        known = {name for _, array in self._lazy for name in array.coords}
        unknown = self.template.coords.keys() - {*known, *self.template.dims, *self._added}
        if lost := sorted(map(str, unknown)):
            advice = "Give a template that has them."
            warnings.warn(f"leaving out the function's coordinates {lost}. {advice}", stacklevel=3)
        made = {
            name: variable
            for names in by_cut.values()
            for name, variable in zip(names, self._outputs(names, len(by_cut) == 1), strict=True)
        }
        self._udf.end_call()
        dropped = set(map(str, known.difference(self.template.coords, self.template.dims)))
        variables = [made[name] for name in _arrays_of(self.template)]
        for key, labels in self._added.items():
            holder = holding(key, labels)
            variables = [
                own.with_coordinates([key], of=holder) if {*labels.dims} <= {*own.dims} else own
                for own in variables
            ]
        return {variable.name: variable.without_coordinates(dropped) for variable in variables}

    def _inferred_template(self) -> Any:
        """As in xarray, the function is called on objects without elements."""
        empty = [
            own.isel(dict.fromkeys(own.dims, slice(0))).copy()
            if _is_xarray(own)
            else adapters.fresh(own)
            for own in map(_in_memory, self._args)
        ]
        advice = (
            "\n  Give a template: an xarray object, or a lazy one, that is shaped like the result."
        )
        try:
            returned = adapters.call_on_copies(self._udf.func, dict(self._kwargs), *empty)
        except Exception as error:
            raise RequestRefused(
                f"{self._udf.name} fails on empty blocks: {error}{advice}"
            ) from error
        if not _is_xarray(returned):
            raise RequestRefused(f"{self._udf.name} must return a DataArray or a Dataset")
        if any(size == 0 and dim not in self._sizes for dim, size in returned.sizes.items()):
            raise RequestRefused(f"{self._udf.name} makes a dimension of unknown length{advice}")
        try:
            for _, array in self._lazy:
                adapters.check_coordinates(returned, array, kept=())
        except ValueError as error:
            raise RequestRefused(f"{self._udf.name} cannot be used: {error}") from None
        # Its dimensions of length 0 stand for those of the input.
        return returned

    def _is_kept(self, dim: Hashable) -> bool:
        """Whether the template has this dimension of the input, with the same labels."""
        size, labels = self.template.sizes[dim], self.template.indexes.get(dim)
        if dim not in self._sizes or size not in (0, self._sizes[dim]):
            return False
        return not size or labels is None or labels.equals(self._indexes.get(dim))

    def _kept_by(self, array: xr.DataArray) -> frozenset[Hashable]:
        return frozenset(filter(self._is_kept, array.dims))

    def _outputs(self, names: Sequence[str | None], are_all: bool) -> list[Variable]:
        """The outputs with these `names`. Unless they `are_all`, others come from other calls."""
        arrays = {name: _arrays_of(self.template)[name] for name in names}
        kept_by_each = [*map(self._kept_by, arrays.values())]
        kept = frozenset.intersection(*kept_by_each)
        kept_by_some = frozenset().union(*kept_by_each) - kept
        over = [str(dim) for dim in self._sizes if dim not in kept]
        new: dict[Any, Any] = {
            name: [dim for dim in own.dims if dim not in kept] for name, own in arrays.items()
        }
        made: dict[Any, int] = {
            dim: self.template.sizes[dim] for dims in new.values() for dim in dims
        }
        labels = {dim: self.template.indexes.get(dim) for dim in made}
        labels |= {dim: self._indexes.get(dim) for dim in self._sizes if dim in kept | kept_by_some}
        adapter = functools.partial(
            adapters.blocks,
            func=self._udf.func,
            kwargs=dict(self._kwargs),
            inputs=[_skeleton(arg) for arg in self._args],
            input_dims=list(map(str, self._sizes)),
            sizes=made,
            labels=labels,
            added=self._added,
            outputs=list(new.items()),
            over=over,
            kept_by_some=[dim for dim in over if dim in kept_by_some],
        )
        sample, tried = self._sample(kept), None
        if self._udf.memory_bytes is None or self._udf.dtype is None:
            tried = self._udf.try_on_sample(functools.partial(adapter, units=None), sample)
        if not (are_all or self._udf.is_repeatable(functools.partial(adapter, units=None), sample)):
            raise RequestRefused(
                f"{self._udf.name} gives other numbers at each call, and its outputs would come "
                "from different calls, since only some have a dimension that is cut into chunks\n"
                "  Put that dimension in one chunk, as in chunk(time=-1)."
            )
        stated = dict(zip(names, tried.stated if tried else (), strict=False))
        units = {name: own["units"] for name, own in stated.items() if "units" in own}
        adapter = functools.partial(adapter, units=units)
        dtypes = [stored_type(own, self._udf.name) for own in self._types(arrays.values(), tried)]
        if self._udf.dtype is None:
            adapter = functools.partial(adapters.unrounded, adapter=adapter, dtypes=dtypes)
        variables = user_functions.call(
            with_xarrays_chunks([variable for variable, _ in self._lazy], over),
            [
                self._output(name, dtype, kept, stated.get(name, {}))
                for name, dtype in zip(names, dtypes, strict=True)
            ],
            over=over,
            needs_exact_blocks=True,
            code=user_functions.code(self._udf, adapter, self._lazy, tried),
        )
        return [
            user_functions.with_coordinates_along(own - kept, variable, self._lazy)
            for own, variable in zip(kept_by_each, variables, strict=True)
        ]

    def _sample(self, kept: frozenset[Hashable]) -> Sample:
        sizes = {
            str(dim): 1 if dim in kept and not self._is_time(dim) else size
            for dim, size in self._sizes.items()
        }
        return Sample([array.dtype.name for _, array in self._lazy], sizes)

    def _types(self, templates: Iterable[xr.DataArray], tried: Trial | None) -> list[Any]:
        """The results' types. As in xarray, a template's type does not narrow what is returned."""
        dtypes = [template.dtype for template in templates]
        if self._udf.dtype is not None:
            return [self._udf.dtype] * len(dtypes)
        if tried is None or tried.results is None:
            return dtypes
        return list(map(np.promote_types, dtypes, [dtype for dtype, _ in tried.results]))

    def _is_time(self, dim: Hashable) -> bool:
        return hasattr(self._indexes.get(dim), "year")

    def _output(
        self, name: str | None, dtype: str, kept: frozenset[Hashable], stated: Mapping[str, str]
    ) -> tuple[dict[str, Any], list[str]]:
        """A template gives no units, and no names to a quantity that the function has `stated`."""
        array = _arrays_of(self.template)[name]
        attributes = without(QUANTITY if "units" in stated else UNITS, array.attrs) | {**stated}
        new_dims = [
            user_functions.new_dimension(str(dim), self._sizes[dim], None)
            if self._is_kept(dim)
            else user_functions.new_dimension(
                str(dim), size, array[dim] if dim in array.indexes else None
            )
            for dim, size in array.sizes.items()
            if dim not in kept
        ]
        output = {
            "name": name or array.name or self._lazy[0][0].name,
            "dtype": dtype,
            "new_dims": new_dims,
            "attributes": user_functions.plain_attributes(attributes),
        }
        return output, list(map(str, array.dims))


def _in_memory(value: Any) -> Any:
    """`value`, or if it is lazy, the xarray object that has its shape."""
    return value._template() if isinstance(value, Computation) else value


def _is_xarray(value: Any) -> bool:
    return isinstance(value, xr.DataArray | xr.Dataset)


def _is_dataset(value: Any) -> bool:
    return isinstance(_in_memory(value), xr.Dataset)


def _arrays_of(value: Any) -> dict[Any, xr.DataArray]:
    """The variables of a Dataset by name, or a DataArray under None."""
    template = _in_memory(value)
    if isinstance(template, xr.DataArray):
        return {None: template}
    names = value._variables if isinstance(value, Computation) else template.data_vars
    return {name: template[name] for name in names}


def _skeleton(arg: Any) -> tuple[Any, Any, Any]:
    """What `adapters.blocks` rebuilds a block of `arg` from."""
    if not isinstance(arg, Computation):
        return arg.compute().drop_encoding() if _is_xarray(arg) else arg, None, None
    template = arg._template()
    coordinates = template.coords.to_dataset().drop_encoding()
    variables = [(name or _UNNAMED, own.dims, own.attrs) for name, own in _arrays_of(arg).items()]
    if isinstance(template, xr.Dataset):
        return coordinates.assign_attrs(template.attrs), variables, None
    return coordinates, variables, functools.partial(adapters.as_array, name=template.name)
