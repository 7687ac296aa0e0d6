"""xarray's methods that move elements to other labels, and leave gaps (journal 1601).

xarray itself works out where each element goes, on an array of positions. That becomes a `take`,
in which a gap repeats a neighbour, and a `map` that masks the gaps.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence
from typing import Any, Self, cast

import numpy as np
import xarray as xr

from gridshift.api import cell_bounds
from gridshift.api.assignment import Assignment
from gridshift.api.expressions import call
from gridshift.api.missing_files import are_numbers_or_dates, guards, long_steps_around
from gridshift.api.operands import literal
from gridshift.api.selected import numbered, position_name
from gridshift.api.stacked_index import check_stacks_agree
from gridshift.api.take import Take
from gridshift.api.time_axis import as_numbers
from gridshift.api.variable import Variable, concatenated
from gridshift.api.xarray_methods import InXarray
from gridshift.errors import RequestRefused
from gridshift.udf.blocks import plain_attributes

_OF_QUANTITY = ("units", "long_name", "standard_name")
"""The attributes that the engine takes from the archive that it reads."""
_LONG_GAPS_SHARE = 0.1
"""Gaps at the ends of a dimension that are this share of it are concatenated, and not masked."""
_COPYING_MODES = ("edge", "reflect", "symmetric", "wrap")


class DoubtfulLabels(RequestRefused):
    """Labels that xarray would align, and that may not mean what they seem to."""


class Reindexing(Assignment):
    """The methods that Datasets and DataArrays share."""

    def reindex(
        self,
        indexers: Mapping[str, Any] | None = None,
        method: Any = None,
        tolerance: Any = None,
        copy: bool = True,
        fill_value: Any = None,
        **by_name: Any,
    ) -> Self:
        """The elements under these labels. A new label gets NaN or `fill_value`.

        With `method` "nearest", "ffill" or "bfill", it gets the element of a neighbouring label.
        """
        labels = {**(indexers or {}), **by_name}
        self, labels = self._meeting(*labels.values())._with_date_types_of(labels)
        self._check_are_not_stacked("reindex", labels)
        for dim in labels.keys() & self.indexes.keys() if method is None else ():
            check_dates_differ_by_more_than_rounding(dim, self.indexes[dim], labels[dim])
        result = self._rearranged(
            "reindex",
            lambda x: x.reindex(
                labels, method, tolerance, fill_value=fill_values(x.coords, fill_value)
            ),
            labels,
            fill_value,
        )
        for dim in self.indexes if method is not None and tolerance is None else ():
            if dim in labels:
                pairs = _steps_that_are_filled(self.indexes[dim], result.indexes[dim], method)
                result = result._guarded(guards(self, dim, pairs, (dim,)))
        return result

    def reindex_like(self, other: Any, **options: Any) -> Self:
        """`reindex` with the labels that `other`, lazy or of xarray, has along these dimensions."""
        check_stacked_cells([self, other])
        shared = [dim for dim in self.dims if dim in other.dims and not self._levels_of(dim)]
        for dim in shared:
            if dim not in {*other.indexes, *self.indexes} and other.sizes[dim] != self.sizes[dim]:
                raise RequestRefused(f"cannot reindex: {dim} has no labels, and another length")
        labels = {dim: other[dim].variable for dim in shared if dim in other.indexes}
        return self.reindex(labels, **options)

    def pad(
        self,
        pad_width: Mapping[str, Any] | None = None,
        mode: Any = "constant",
        stat_length: Any = None,
        constant_values: Any = None,
        end_values: Any = None,
        reflect_type: Any = None,
        **by_name: Any,
    ) -> Self:
        """Adds so many elements before and after: NaN or a constant, or by `mode` copies.

        Modes that compute values, and several constants, run as xarray's own.
        """
        widths = {**(pad_width or {}), **by_name}
        if mode != "constant" and constant_values is not None:
            raise RequestRefused(f"constant_values does not go with mode={mode!r}")
        for dim, index in self.indexes.items() if mode not in _COPYING_MODES else ():
            if hasattr(index, "year") and np.any(widths.get(dim, 0)):
                raise RequestRefused(
                    f"padding {dim} would give it labels that are no dates\n"
                    "  Use reindex with the dates that you want, or drop_vars first."
                )
        options = stat_length, constant_values, end_values, reflect_type
        has_options = any(own is not None for own in (stat_length, end_values, reflect_type))
        has_constants = isinstance(constant_values, dict) or np.ndim(constant_values)
        if mode not in ("constant", *_COPYING_MODES) or has_options or has_constants:
            return cast(Self, InXarray(self).pad(widths, mode, *options))
        constants = self._in_own_types(constant_values)
        padded = self._rearranged("pad", lambda x: x.pad(widths, mode), widths, constants)
        for dim in widths if mode == "constant" and constant_values is None else ():
            if not np.any(widths[dim]):  # As in xarray, the type has room for NaN all the same.
                everywhere = xr.DataArray(np.ones(self.sizes[dim], bool), dims=dim)
                padded = padded._filled(everywhere, None, self._templates_by_name())
        return padded

    def convert_calendar(
        self,
        calendar: str,
        dim: str = "time",
        align_on: str | None = None,
        missing: Any = None,
        use_cftime: bool | None = None,
    ) -> Self:
        """The same dates in another calendar, without those that it lacks.

        The dates that only the new calendar has are added if there is a `missing` value for them.
        """
        if dim in self.coords and dim not in self.dims:
            raise RequestRefused(
                f"Gridshift converts only the calendar of a dimension, and {dim} is none\n"
                "  Use swap_dims first."
            )
        gap = None if missing is None else np.nan
        return self._rearranged(
            "convert the calendar",
            lambda x: x.convert_calendar(calendar, dim, align_on, gap, use_cftime),
            [dim],
            missing,
        )

    def _guarded(self, masks: Mapping[str, Variable]) -> Self:
        """The same values, which are refused wherever their variable's mask is."""
        if not masks:
            return self
        templates = self._templates_by_name()

        def guarded(name: str, variable: Variable) -> Variable:
            if name not in masks or name not in templates:
                return variable
            same = call("where", [masks[name], variable, variable], order=[1, 0, 2])
            return with_attributes_of(same, variable, templates[name].attrs)

        return self._changed(guarded)

    def _check_are_not_stacked(self, action: str, dims: Iterable[str]) -> None:
        for dim in filter(self._levels_of, dims):
            raise RequestRefused(f"cannot {action} the stacked {dim}\n  Do that before stacking.")

    def _in_own_types(self, fill_value: Any) -> dict[Hashable, Any]:
        """The `fill_value` of each variable, such that it keeps a type that can hold the value."""
        fills = fill_values(self._written, fill_value)
        for name, template in self._templates_by_name().items():
            if name in fills and (given := np.asarray(fills[name])).dtype.kind in "biuf":
                fills[name] = number = given.item()
                if template.dtype.kind == "b" and number in (0, 1):
                    fills[name] = bool(number)
                elif template.dtype.kind in "iu" and float(number).is_integer():
                    fills[name] = int(number)
        return fills

    def _rearranged(
        self, action: str, move: Callable[[Any], Any], dims: Iterable[str], fill_value: Any = None
    ) -> Self:
        """The elements where `move` puts those of an xarray Dataset along `dims`."""
        dims = list(dims)
        if unknown := [dim for dim in dims if dim not in self.dims]:
            raise RequestRefused(f"there is no dimension {unknown[0]!r}; choose from {self.dims}")
        moved = self._expected(action, lambda x: move(numbered(x)))
        before, templates, steps = numbered(self._template()), self._templates_by_name(), []
        for dim in dims:
            positions = moved[position_name(dim)].values
            if not positions.size:
                raise RequestRefused(f"this selects nothing of {dim}")
            exists = ~np.isnan(positions)
            positions = with_neighbours_in_gaps(positions, exists)
            before, kept = before[{dim: positions}], _without_long_gaps_at_the_ends(exists)
            if any(widths := (kept.start, exists.size - kept.stop)):
                before = before.drop_vars([key for key in before.coords if dim in before[key].dims])
            steps.append((dim, positions[kept], exists[kept], widths))
        changed = {
            name: labels
            for name, labels in moved.coords.variables.items()
            if name not in before.coords or not are_same(labels, before.variables[name])
        }
        taken = self._pinned(dims, changed)
        for dim, positions, exists, widths in steps:
            taken = taken._each(Take(dim, {dim: positions}).of)
            if not exists.all():
                taken = taken._filled(xr.DataArray(exists, dims=dim), fill_value, templates)
            if any(widths):
                taken = taken._between_gaps(dim, widths, exists.size, fill_value, templates)
        return taken._with_coordinates(changed, cell_bounds.by_label(self, changed))

    def _templates_by_name(self) -> dict[str, xr.DataArray]:
        template = self._template()
        is_dataset = isinstance(template, xr.Dataset)
        return {name: template[name] if is_dataset else template for name in self._written}

    def _between_gaps(
        self,
        dim: str,
        widths: tuple[int, int],
        length: int,
        fill_value: Any,
        templates: Mapping[str, xr.DataArray],
    ) -> Self:
        """Each variable after and before so many `fill_value`s, without coordinates along `dim`."""
        fills = fill_values(self._written, fill_value)

        def padded(name: str, variable: Variable) -> Variable:
            parts = [(None, widths[0]), (variable, length), (None, widths[1])]
            joined = with_gaps(parts, dim, fills.get(name), templates[name].dtype)
            joined = joined.transposed(variable.dims)
            return with_attributes_of(joined, variable, templates[name].attrs)

        return self._changed(lambda name, it: padded(name, it) if dim in it.dims else it)

    def _filled(
        self, exists: xr.DataArray, fill_value: Any, templates: Mapping[str, xr.DataArray]
    ) -> Self:
        """Each variable with its template's attributes, and `fill_value` where nothing `exists`."""
        mask, fills = literal(exists), fill_values(self._written, fill_value)

        def filled(name: str, variable: Variable) -> Variable:
            if not set(mask.dims) <= set(variable.dims):
                return variable
            if name in fills:
                changed = call("where", [mask, variable, fills[name]], order=[1, 0, 2])
            else:
                changed = call("mask", [variable, mask])
            return with_attributes_of(changed, variable, templates[name].attrs)

        return self._changed(filled)


def with_gaps(
    parts: Sequence[tuple[Variable | None, int]],
    dim: str,
    fill_value: Any,
    dtype: np.dtype,
    missing_steps: Sequence[Any] = (),
) -> Variable:
    """`parts` of a `dtype`, with their lengths, one after another. None is `fill_value` or NaN.

    The result has the type that masking the gaps would give, however long they are.
    `missing_steps` are those between the sources of the parts, which take no room.
    """
    is_nan = fill_value is None or np.isnan(fill_value)
    # Beside any type, False keeps that type.
    filler = (np.float64 if dtype.kind == "b" else np.float32)(np.nan) if is_nan else False
    each = [
        part or literal(xr.DataArray(np.full(length, filler), dims=dim))
        for part, length in parts
        if part or length
    ]
    exists = np.concatenate([np.full(length, part is not None) for part, length in parts])
    joined = concatenated(each, dim, missing_steps)
    if is_nan or exists.all():
        return joined
    mask = literal(xr.DataArray(exists, dims=dim))
    return call("where", [mask, joined, fill_value], order=[1, 0, 2])


def check_stacked_cells(arrays: Sequence[Any], excluded: Collection[str] = ()) -> None:
    """Refuses lazy and xarray `arrays` that would have to be aligned along a stacked dimension."""
    lazy = [array for array in arrays if isinstance(array, Reindexing) and array._source]
    check_stacks_agree(
        (variable for array in lazy for variable in array._written.values()), excluded
    )
    for array in lazy:
        if any(array._levels_of(dim) for dim in array.dims if dim not in excluded):
            array._meeting(*arrays)


def check_dates_differ_by_more_than_rounding(dim: Any, ours: Any, theirs: Any) -> None:
    """Refuses dates that miss each other by under a microsecond, to which `coarsen` rounds."""
    ours, theirs = np.asarray(ours), np.asarray(theirs)
    if ours.dtype.kind == theirs.dtype.kind == "M":
        only_ours, only_theirs = np.setdiff1d(ours, theirs), np.setdiff1d(theirs, ours)
        microsecond = np.timedelta64(1, "us")
        after = np.searchsorted(only_ours, only_theirs - microsecond, "right")
        if (np.searchsorted(only_ours, only_theirs + microsecond) > after).any():
            raise DoubtfulLabels(
                f"some labels of {dim} differ only by rounding to a microsecond\n"
                '  Give one array those of the other, with reindex_like(other, method="nearest", '
                'tolerance="1us").'
            )


def _steps_that_are_filled(old: Any, new: Any, method: str) -> np.ndarray:
    """The `long_steps_around` those `new` labels that `method` fills from a whole step away."""
    if old.dtype.kind == "M" and new.dtype.kind != "M":
        new = type(old)(new)
    labels, points = (xr.Variable("step", np.asarray(own)) for own in (old, new))
    fills_nothing = len(old) < 2 or old.equals(new)  # Only equal labels may repeat.
    if fills_nothing or not (are_numbers_or_dates(labels) and are_numbers_or_dates(points)):
        return np.full((len(new), 2), -1)
    times, at = (as_numbers(own, labels.values[0]) for own in (labels, points))
    is_far = abs(at - times[old.get_indexer(new, method)]) >= np.median(abs(np.diff(times)))
    return np.where(is_far[:, None], long_steps_around(points, labels), -1)


def _without_long_gaps_at_the_ends(exists: np.ndarray) -> slice:
    """The positions to read. A masked gap takes as long to read as elements do."""
    start, stop = int(exists.argmax()), exists.size - int(exists[::-1].argmax())
    is_long = exists.size - (stop - start) >= _LONG_GAPS_SHARE * exists.size
    return slice(start, stop) if is_long else slice(0, exists.size)


def with_attributes_of(
    changed: Variable, original: Variable, attributes: Mapping[str, Any]
) -> Variable:
    """`changed`, with the units and the other `attributes` that its `original` has."""
    others = {key: value for key, value in attributes.items() if key not in _OF_QUANTITY}
    return changed.with_quantity(original, plain_attributes(others))


def are_same(ours: xr.Variable, theirs: xr.Variable) -> bool:
    """Whether two coordinates have equal values of one type. Dates must have one calendar."""
    types = [(labels.dtype, [*map(type, labels.values.flat[:1])]) for labels in (ours, theirs)]
    plain: Any = ours.to_base_variable()
    return types[0] == types[1] and bool(plain.equals(theirs.to_base_variable()))


def fill_values(names: Iterable[Hashable], fill_value: Any) -> dict[Hashable, Any]:
    """The value for the gaps of each of `names` for which one is given."""
    if isinstance(fill_value, Mapping):
        return {name: fill_value[name] for name in names if name in fill_value}
    return {} if fill_value is None else dict.fromkeys(names, fill_value)


def with_neighbours_in_gaps(positions: np.ndarray, exists: np.ndarray) -> np.ndarray:
    """Each gap gets the position before it, whose chunk is being read anyway."""
    latest = np.maximum.accumulate(np.where(exists, np.arange(exists.size), exists.argmax()))
    filled: np.ndarray = np.nan_to_num(positions[latest]).astype(int)
    return filled
