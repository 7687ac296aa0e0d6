"""xarray's methods that move elements to other labels, and leave gaps (journal 1601).

xarray itself works out where each element goes, on an array of positions. That becomes a `take`,
in which a gap repeats a neighbour, and a `map` that masks the gaps.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api.expressions import call
from gridshift.api.operands import literal
from gridshift.api.relabel import Relabelling
from gridshift.api.selected import numbered, position_name
from gridshift.api.take import Take
from gridshift.api.user_functions import plain_attributes
from gridshift.api.variable import Variable, concatenated
from gridshift.errors import RequestRefused

_OF_QUANTITY = ("units", "long_name", "standard_name")
"""The attributes that the engine takes from the archive that it reads."""
_LONG_GAPS_SHARE = 0.1
"""Gaps at the ends of a dimension that are this share of it are concatenated, and not masked."""
_PAD_MODES = ("constant", "edge", "reflect", "symmetric", "wrap")


class Reindexing(Relabelling):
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
        return self._rearranged(
            "reindex",
            lambda x: x.reindex(
                labels, method, tolerance, fill_value=fill_values(x.coords, fill_value)
            ),
            labels,
            fill_value,
        )

    def reindex_like(self, other: Any, **options: Any) -> Self:
        """`reindex` with the labels that `other`, lazy or of xarray, has along these dimensions."""
        shared = [dim for dim in self.dims if dim in other.dims]
        for dim in shared:
            if dim not in {*other.indexes, *self.indexes} and other.sizes[dim] != self.sizes[dim]:
                raise RequestRefused(f"cannot reindex: {dim} has no labels, and another length")
        labels = {dim: other[dim].variable for dim in shared if dim in other.indexes}
        return self.reindex(labels, **options)

    def pad(
        self,
        pad_width: Mapping[str, Any] | None = None,
        mode: Any = "constant",
        *,
        constant_values: Any = None,
        **by_name: Any,
    ) -> Self:
        """Adds so many elements before and after: NaN or a constant, or by `mode` copies."""
        widths = {**(pad_width or {}), **by_name}
        if mode not in _PAD_MODES or np.ndim(constant_values) or isinstance(constant_values, dict):
            raise RequestRefused(
                f"pad takes the modes {', '.join(_PAD_MODES)}, and one constant\n"
                "  For several constants, pad each side in turn."
            )
        for dim, index in self.indexes.items() if mode == "constant" else ():
            if hasattr(index, "year") and np.any(widths.get(dim, 0)):
                raise RequestRefused(
                    f"padding {dim} would give it labels that are no dates\n"
                    "  Use reindex with the dates that you want, or drop_vars first."
                )
        return self._rearranged("pad", lambda x: x.pad(widths, mode), widths, constant_values)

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
        gap = None if missing is None else np.nan
        return self._rearranged(
            "convert the calendar",
            lambda x: x.convert_calendar(calendar, dim, align_on, gap, use_cftime),
            [dim],
            missing,
        )

    def _rearranged(
        self, action: str, move: Callable[[Any], Any], dims: Iterable[str], fill_value: Any = None
    ) -> Self:
        """The elements where `move` puts those of an xarray Dataset along `dims`."""
        dims = list(dims)
        if unknown := [dim for dim in dims if dim not in self.dims]:
            raise RequestRefused(f"there is no dimension {unknown[0]!r}; choose from {self.dims}")
        moved, taken = self._expected(action, lambda x: move(numbered(x))), self._pinned(dims)
        before, templates = numbered(self._template()), self._templates_by_name()
        for dim in dims:
            positions = moved[position_name(dim)].values
            if not positions.size:
                raise RequestRefused(f"this selects nothing of {dim}")
            exists = ~np.isnan(positions)
            positions = with_neighbours_in_gaps(positions, exists)
            before, kept = before[{dim: positions}], _without_long_gaps_at_the_ends(exists)
            taken = taken._each(Take(dim, {dim: positions[kept]}).of)
            if not exists[kept].all():
                taken = taken._filled(xr.DataArray(exists[kept], dims=dim), fill_value, templates)
            if any(widths := (kept.start, exists.size - kept.stop)):
                taken = taken._between_gaps(dim, widths, fill_value, templates)
                before = before.drop_vars([key for key in before.coords if dim in before[key].dims])
        changed = {
            name: labels
            for name, labels in moved.coords.variables.items()
            if name not in before.coords or not are_same(labels, before.variables[name])
        }
        return taken._with_coordinates(changed)

    def _templates_by_name(self) -> dict[str, xr.DataArray]:
        template = self._template()
        is_dataset = isinstance(template, xr.Dataset)
        return {name: template[name] if is_dataset else template for name in self._written}

    def _between_gaps(
        self,
        dim: str,
        widths: tuple[int, int],
        fill_value: Any,
        templates: Mapping[str, xr.DataArray],
    ) -> Self:
        """Each variable after and before so many `fill_value`s, without coordinates along `dim`."""
        fills = fill_values(self._written, fill_value)

        def padded(name: str, variable: Variable) -> Variable:
            fill, dtype = fills.get(name), templates[name].dtype
            before, after = ([gap(dim, width, fill, dtype)] if width else [] for width in widths)
            joined = concatenated([*before, variable, *after], dim).transposed(variable.dims)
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


def gap(dim: str, length: int, fill_value: Any, beside: np.dtype) -> Variable:
    """`length` times `fill_value` or NaN, in a type that gives xarray's when joined `beside`."""
    if fill_value is None or np.isnan(fill_value):
        fill_value = np.float64(np.nan) if beside.kind == "b" else np.float32(np.nan)
    elif beside.kind == "f" or (beside.kind in "iu" and isinstance(fill_value, int | np.integer)):
        small = np.min_scalar_type(fill_value).type(fill_value)
        fill_value = small if small.item() == fill_value else fill_value
    return literal(xr.DataArray(np.full(length, fill_value), dims=dim))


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
