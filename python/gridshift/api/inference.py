"""The templates of a function's results, from what it has returned in a trial (journal 4400).

Only what was the same for two blocks with other values goes into a template. A job checks each real
block against it, so a stand-in value never reaches a result.
"""

from __future__ import annotations

import contextlib
import datetime
import re
import warnings
from collections.abc import Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from gridshift.api.function_call import template
from gridshift.errors import RequestRefused
from gridshift.udf.blocks import Part, are_equal, arrays_of
from gridshift.udf.stand_ins import Outcome, Sample

_TIME_OF_DAY = r"\d\d?:\d\d(:\d\d(\.\d+)?)?( ?(Z|UTC|[+-]\d\d:?\d\d))?"
_DATE_FORMATS = (
    rf"%Y[-/]?%m[-/]?%d([ T_]?{_TIME_OF_DAY}|T?\d{{6}}Z?)?",
    rf"%a %b [ 0]?DAY {_TIME_OF_DAY} %Y",
)
"""For `strftime`, the patterns of a timestamp as ISO 8601 and as `ctime` spell it."""


class Attributes(NamedTuple):
    stored: dict[str, Any]
    checked: dict[str, Any]
    """Those that every block must have, which are all but the history and what had a timestamp."""


class Inference:
    """What a function called `name` returns for the whole of its `inputs`, which are templates."""

    def __init__(self, name: str, inputs: Sequence[Part], sample: Sample, outcome: Outcome) -> None:
        self._name, self._inputs, self._cells = name, inputs, sample.cells
        self._block = {dim: slice(sample.sizes[dim]) for dim in sample.cells}
        self._lost: set[str] = set()
        self.arrays: dict[tuple[int, Hashable], xr.DataArray] = {}
        """The template of each array, by its place in the function's tuple and its name."""
        self.checked: dict[tuple[int, Hashable], Mapping[str, Any]] = {}
        """The attributes that each array must have in every block."""
        self.parts: list[Attributes] = []
        """The attributes of each DataArray or Dataset."""
        if lacking := [
            dim for dim in self._cells if all(dim not in own.dims for own in outcome.results)
        ]:
            raise RequestRefused(
                f"the result of {name} lacks {lacking}, of which it gets only some cells\n"
                "  Add the dimensions that it works along to `along`."
            )
        others = outcome.elsewhere or outcome.results
        if [arrays_of(part).keys() for part in outcome.results] != [
            arrays_of(part).keys() for part in others
        ]:
            raise self._varies("which variables it returns")
        for place, (part, other) in enumerate(zip(outcome.results, others, strict=True)):
            if not arrays_of(part):
                raise RequestRefused(f"the function {name} returns a Dataset without variables")
            self.parts.append(self._attributes(part, other))
            for key, array in arrays_of(part).items():
                self._add((place, key), array, arrays_of(other)[key])
        if self._lost:
            warnings.warn(
                f"leaving out the function's coordinates {sorted(self._lost)}, which depend on the "
                "values or on the block. To keep them, return them as variables with reset_coords.",
                stacklevel=4,
            )

    def _add(self, key: tuple[int, Hashable], array: xr.DataArray, other: xr.DataArray) -> None:
        ours, theirs = (
            {dim: size for dim, size in own.sizes.items() if dim not in self._cells}
            for own in (array, other)
        )
        if ours != theirs:
            raise self._varies(f"the shape of its result ({ours}, and then {theirs})")
        if array.attrs.get("units") != other.attrs.get("units"):
            raise self._varies("the units of its result")
        for dim in self._block.keys() & array.dims:
            if array.sizes[dim] != self._block[str(dim)].stop:
                raise self._changes(dim)
        sizes = {dim: self._cells.get(str(dim), size) for dim, size in array.sizes.items()}
        attributes = self._attributes(array, other)
        dtype = np.promote_types(array.dtype, other.dtype)
        self.arrays[key] = template(sizes, dtype, array, self._coordinates(array, other))
        self.arrays[key].attrs, self.checked[key] = attributes

    def _coordinates(self, array: xr.DataArray, other: xr.DataArray) -> dict[Hashable, xr.Variable]:
        """The coordinates that the function passes on, and those that are the same in any block."""
        coordinates: dict[Hashable, xr.Variable] = {
            dim: own.coords.variables[dim]
            for own in self._inputs
            for dim in self._cells.keys() & own.indexes.keys()
        }
        for name, labels in array.coords.variables.items():
            given = (self._selected(own[name], array) for own in self._inputs if name in own.coords)
            passed_on = [
                own.transpose(*labels.dims) for own in given if self._is_cut_from(labels, own)
            ]
            again = other.coords.variables.get(name)
            if passed_on and labels.dims and self._cells.keys() & labels.dims:
                coordinates[name] = passed_on[0]
            elif name in self._cells:
                raise self._changes(name)
            elif self._cells.keys() & labels.dims or again is None or not are_equal(labels, again):
                if name in array.dims:
                    raise self._varies(f"its labels along {name}")
                self._lost.add(str(name))
            elif passed_on:
                coordinates[name] = passed_on[0]
            elif not labels.ndim and is_from_clock(str(labels.values)):
                self._lost.add(str(name))
            else:  # Any bounds were those of the input's labels.
                coordinates[name] = labels.copy(deep=False)
                coordinates[name].attrs.pop("bounds", None)
        return coordinates

    def _selected(self, coordinate: xr.DataArray, array: xr.DataArray) -> xr.Variable:
        """An input's `coordinate`, at the labels that the function has selected for `array`."""
        dims = (coordinate.indexes.keys() & array.indexes.keys()) - self._cells.keys()
        if self._cells.keys() & coordinate.dims:
            with contextlib.suppress(KeyError, TypeError, ValueError):
                return coordinate.sel({dim: array.indexes[dim] for dim in dims}).variable
        return coordinate.variable

    def _is_cut_from(self, labels: xr.Variable, whole: xr.Variable) -> bool:
        block = whole.isel(self._block, missing_dims="ignore")
        return block.sizes == labels.sizes and are_equal(block, labels)

    def _attributes(self, holder: Part, other: Part) -> Attributes:
        """The attributes that both have. Timestamps differ in each call, and are taken out."""
        given = [own for part in self._inputs for own in (part, *arrays_of(part).values())]
        stored, checked, stamps = {}, {}, _timestamps_of_today()
        for key, value in holder.attrs.items():
            again: Any = other.attrs.get(key)
            is_text = isinstance(value, str) and isinstance(again, str)
            is_passed_on = any(str(own.attrs.get(key)) == value for own in given)
            if is_text and not is_passed_on and key != "units" and stamps.search(value):
                if (rest := stamps.sub("", value).strip()) == stamps.sub("", again).strip() != "":
                    stored[key] = rest
            elif value == again:
                stored[key] = checked[key] = value
        checked.pop("history", None)
        return Attributes(stored, checked)

    def _varies(self, what: str) -> RequestRefused:
        return RequestRefused(
            f"for the function {self._name}, the values or the block decide {what}\n"
            "  All blocks must have the same. Keep what is missing as NaN, as reindex does."
        )

    def _changes(self, dim: Hashable) -> RequestRefused:
        return RequestRefused(
            f"the function {self._name} changes the labels or the length of {dim}, of which it "
            f"gets only some cells\n  Add {dim} to `along`."
        )


def is_from_clock(text: str) -> bool:
    """Whether `text` has a timestamp of today. Two calls in one second would agree on it."""
    return bool(_timestamps_of_today().search(text))


def _timestamps_of_today() -> re.Pattern[str]:
    """A pattern for the timestamps of today in any time zone, with their punctuation."""
    days = [datetime.date.today() + datetime.timedelta(days=step) for step in (-1, 0, 1)]
    stamps = (
        day.strftime(pattern).replace("DAY", str(day.day))
        for day in days
        for pattern in _DATE_FORMATS
    )
    return re.compile(rf"\[?(?<!\d)({'|'.join(stamps)})(?!\d)\]?:? ?")
