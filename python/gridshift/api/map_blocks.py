"""xarray's `map_blocks`: a function of xarray objects, which is called on each chunk."""

from __future__ import annotations

import functools
import warnings
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api import function_call
from gridshift.api.blocks import is_one_chunk, with_xarrays_chunks
from gridshift.api.computation import Computation
from gridshift.api.function_call import Arguments, FunctionCall, in_memory, small_sample
from gridshift.api.inference import is_from_clock
from gridshift.api.units import QUANTITY, UNITS, without
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.udf import adapters, blocks, quantities, stand_ins
from gridshift.udf.blocks import Part, arrays_of
from gridshift.udf.function import function

_PROBES = (1e9, -1e9, np.nan)
"""Values that change a sum, or a count of what is above a threshold, below it or missing."""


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
        self._udf, self._args, self._kwargs = function(func), args, dict(kwargs)
        self._arguments = Arguments(args)
        self.template = self._inferred_template() if template is None else in_memory(template)
        if isinstance(template, Computation) and isinstance(self.template, xr.Dataset):
            self.template = self.template[list(template._variables)]
        if not isinstance(self.template, Part):
            raise RequestRefused("the template must be a DataArray or a Dataset")
        self.template = blocks.without_stacked_indexes(self.template)

    def _inferred_template(self) -> Part:
        """As in xarray, the function is called on objects without elements."""
        advice = "\n  Give a template that is shaped like the result, or use gridshift.apply."
        try:
            returned = self._of_corner(0, 0)
        except Exception as error:
            raise RequestRefused(
                f"{self._udf.name} fails on empty blocks: {error}{advice}"
            ) from error
        if not isinstance(returned, Part):
            raise RequestRefused(f"{self._udf.name} must return a DataArray or a Dataset")
        if any(n == 0 and dim not in self._arguments.sizes for dim, n in returned.sizes.items()):
            raise RequestRefused(f"{self._udf.name} makes a dimension of unknown length{advice}")
        given = self._arguments.coordinates()
        guessed = {
            name: labels
            for name, labels in returned.coords.variables.items()
            if name not in returned.dims
            and (name not in given or (labels.size and not blocks.are_equal(given[name], labels)))
        }
        if lost := sorted(map(str, guessed.keys() - self._constants_among(guessed))):
            advice = "Give a template that has them."
            warnings.warn(f"leaving out the function's coordinates {lost}. {advice}", stacklevel=4)
        return returned.drop_vars(lost)

    def _of_corner(self, length: int, value: float) -> Any:
        """The function's result for a block with this `length`, in which all is `value`."""

        def small(arg: Any) -> Any:
            if not isinstance(own := in_memory(arg), Part):
                return adapters.fresh(own)
            own = own.isel(dict.fromkeys(own.dims, slice(length)))
            is_filled = length and isinstance(arg, Computation)
            return xr.full_like(own, value, float) if is_filled else own.copy()

        return adapters.call_on_copies(self._udf.func, self._kwargs, *map(small, self._args))

    def _constants_among(self, guessed: Mapping[Hashable, xr.Variable]) -> list[Hashable]:
        """Those coordinates of an empty block's result that small blocks give too."""
        try:
            with warnings.catch_warnings(action="ignore"):
                found = [self._of_corner(2, value).coords for value in _PROBES if guessed]
        except Exception:  # It may need larger blocks.
            return []
        return [
            name
            for name, labels in guessed.items()
            if all(name in own and blocks.are_equal(labels, own[name].variable) for own in found)
            and labels.notnull().any()
            and not is_from_clock(str(labels.values))
        ]

    def _full(self, array: xr.DataArray) -> xr.DataArray:
        """`array` of the template, with the input's length and labels where it has none."""
        known, given = self._arguments.sizes, self._arguments.coordinates()
        sizes = {dim: size or known.get(str(dim), 0) for dim, size in array.sizes.items()}
        coordinates = {
            dim: given[dim] for dim in given if sizes.get(dim, -1) == known.get(str(dim))
        }
        for name, labels in array.coords.variables.items():
            coordinates[name] = labels.compute() if labels.size else given.get(name, labels)
        coordinates = {name: labels for name, labels in coordinates.items() if labels.size}
        return function_call.template(sizes, array.dtype, array, coordinates)

    def variables(self) -> dict[str, Variable]:
        """The variables of the result. Those that need the same blocks are one operator."""
        lazy = [array.variable for array in self._arguments.arrays]
        cut = {dim for dim, n in self._arguments.sizes.items() if not is_one_chunk(lazy, dim, n)}
        by_cut: dict[frozenset[str], dict[tuple[int, Hashable], xr.DataArray]] = {}
        for name, array in arrays_of(self.template).items():
            full = self._full(array)
            by_cut.setdefault(self._arguments.kept_by(full) & cut, {})[0, name] = full
        made = {
            name: variable
            for arrays in by_cut.values()
            for (_, name), variable in zip(
                arrays, self._outputs(arrays, len(by_cut) == 1), strict=True
            )
        }
        self._udf.end_call()
        return {made[name].name: made[name] for name in arrays_of(self.template)}

    def _outputs(
        self, templates: Mapping[tuple[int, Hashable], xr.DataArray], are_all: bool
    ) -> list[Variable]:
        """The outputs with these `templates`. Unless they `are_all`, others need other calls."""
        udf, arguments = self._udf, self._arguments
        kept = FunctionCall(arguments, templates).kept
        bound = functools.partial(
            adapters.call_on_copies, udf.func, self._kwargs, *map(arguments.sent, self._args)
        )
        adapter = functools.partial(blocks.call, bound=bound, cut=[*arguments.sizes], inherits=True)
        sample, tried, returned = self._sample(kept), None, {}
        if udf.memory_bytes is None or udf.dtype is None or not are_all:
            task = stand_ins.once if are_all else stand_ins.twice
            tried = udf.try_on(adapter, sample, functools.partial(quantities.watching, task))
        if tried and tried.outcome:
            returned = arrays_of(tried.outcome.results[0])
            if tried.outcome.is_random:
                raise RequestRefused(
                    f"{udf.name} gives other numbers at each call, and its outputs would come from "
                    "different calls, since only some have a dimension that is cut into chunks\n"
                    "  Put that dimension in one chunk, as in chunk(time=-1)."
                )
        outputs = {key: self._as_tried(own, returned.get(key[1])) for key, own in templates.items()}
        units = {key: {"units": own.units} for key, own in outputs.items() if "units" in own.attrs}
        call = FunctionCall(arguments, outputs)
        return call.variables(
            udf,
            call.checked(adapter, units, model="template"),
            tried or sample,
            may_round=udf.dtype is not None,
            chunked=with_xarrays_chunks,
            needs_exact_blocks=True,
        )

    def _sample(self, kept: frozenset[str]) -> stand_ins.Sample:
        """One element along the dimensions that are `kept`, but for time."""
        indexes = [array.template.indexes for array in self._arguments.arrays]
        dates = {dim for own in indexes for dim in own if hasattr(own[dim], "year")}
        sizes = self._arguments.sizes | dict.fromkeys(kept - dates, 1)
        return small_sample(self._arguments.stand_ins(have_units=True), sizes)

    def _as_tried(self, template: xr.DataArray, returned: xr.DataArray | None) -> xr.DataArray:
        """`template` with the descriptions that the function has stated in its trial.

        A template gives no units, and as in xarray, its type does not narrow what is `returned`.
        """
        dtype, stated = template.dtype, {}
        if returned is not None:
            dtype = np.promote_types(dtype, returned.dtype) if dtype.kind in "biuf" else dtype
            stated = {
                key: own for key, own in returned.attrs.items() if key in quantities.DESCRIPTIONS
            }
        dtype = dtype if self._udf.dtype is None else np.dtype(self._udf.dtype)
        result = function_call.template(template.sizes, dtype, template, template.coords.variables)
        result.attrs = without(QUANTITY if "units" in stated else UNITS, template.attrs) | stated
        return result
