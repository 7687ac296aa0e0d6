"""xarray's selections, which Datasets and DataArrays share."""

from __future__ import annotations

import contextlib
import copy
from abc import abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.elementwise import Elementwise
from gridshift.api.in_place import InPlace
from gridshift.api.indexers import (
    Nearest,
    has_gaps,
    has_odd_period,
    index_selector,
    label_selector,
    may_be_duration,
    without_periods,
)
from gridshift.api.logical_plan import Node
from gridshift.api.take import Take, takes
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


class Selections(InPlace, Elementwise):
    """Selections by label and by position. Only the chunks that hold their elements are read."""

    def sel(
        self,
        indexers: Mapping[str, Any] | None = None,
        method: str | None = None,
        tolerance: Any = None,
        drop: bool = False,
        **by_name: Any,
    ) -> Self:
        """Selects by label: one label, a slice, a list, a boolean mask, or points.

        A slice includes both ends, and runs as the coordinate does: `lat=slice(70, 50)` if
        latitudes descend. DataArrays of xarray along a common dimension select points.
        """
        chosen = {**(indexers or {}), **by_name}
        for shown, at in chosen.items():
            if not method and has_odd_period(at):
                chosen[shown] = without_periods(at, self.indexes.get(shown))
        is_plain = method in (None, "nearest") and tolerance is None
        by_xarray = {
            shown: at
            for shown, at in chosen.items()
            if not is_plain
            or has_gaps(at)
            or (method and isinstance(at, slice))
            or (may_be_duration(at) and self._has_durations(shown))
        }
        for shown in [shown for shown in chosen if shown not in by_xarray]:
            at, dim = Nearest(chosen[shown]) if method else chosen[shown], self._stored(shown)
            for variable in self._variables.values():
                variable.check_labels(dim, at)
            self = self._select(dim, label_selector(at), self._is_one_label(dim, at), drop)
        if by_xarray:
            return self._take_as(lambda it: it.sel(by_xarray, method, tolerance), by_xarray, drop)
        return self

    def _has_durations(self, dim: str) -> bool:
        """Whether the labels of `dim` are durations, which the engine knows only as numbers."""
        return dim in self.indexes and self.indexes[dim].dtype.kind == "m"

    def isel(
        self, indexers: Mapping[str, Any] | None = None, drop: bool = False, **by_name: Any
    ) -> Self:
        """Selects by position, as `sel` does by label. Negative positions count from the end."""
        chosen = {**(indexers or {}), **by_name}
        if not chosen:
            return copy.copy(self)
        by_xarray = {shown: at for shown, at in chosen.items() if has_gaps(at)}
        for shown, at in chosen.items():
            if shown not in by_xarray:
                selector, is_scalar = index_selector(shown, at), not isinstance(at, slice)
                self = self._select(self._stored(shown), selector, is_scalar, drop)
        return self._take_as(lambda it: it.isel(by_xarray), by_xarray, drop) if by_xarray else self

    def sortby(self, variables: Any, ascending: bool = True) -> Self:
        """Sorts dimensions by their coordinates, or by xarray arrays that lie along them."""
        keys = variables if isinstance(variables, list) else [variables]
        names = [name for key in keys for name in getattr(key, "dims", [key])]
        return self._take_as(lambda it: it.sortby(variables, ascending=ascending), names)

    def assign_coords(self, coords: Mapping[str, Any] | None = None, **by_name: Any) -> Self:
        """Gives dimensions new labels, as in `assign_coords(lon=(x.lon + 180) % 360 - 180)`."""
        original, self = self, copy.copy(self)
        for dim, given in {**(coords or {}), **by_name}.items():
            labels = given(original) if callable(given) else given
            if isinstance(labels, tuple) and labels[1:] and np.ndim(labels[1]):
                labels = xr.Variable(*labels)  # As in `lat=("lat", values)`.
                labels = labels if labels.dims == (dim,) else None
            if dim not in self.sizes or np.shape(labels) != (self.sizes[dim],):
                raise RequestRefused(
                    f"cannot assign {dim!r}: only a label for each element of a dimension can be\n"
                    "  Assign other coordinates to the result."
                )
            labelled = xr.DataArray(labels, dims=dim, attrs=getattr(labels, "attrs", None))
            self = self._with_numbered_years() if dim == "year" else self
            self = self._pinned([dim])._take(Take(dim, {dim: np.arange(labelled.size)}, labelled))
        return self

    def _with_numbered_years(self) -> Self:
        """The same array, in which the years of a `groupby` are numbers to the engine too."""
        if (stored := self._stored("year")) == "year":
            return self
        years = self._coordinate("year")
        take = Take("year", {stored: np.arange(years.size)}, years)
        # Labelling the points once more drops the dates that they were taken from.
        return self._pinned(["year"])._take_stored(take).assign_coords(year=years)

    def _take_as(
        self, select: Callable[[Any], Any], names: Iterable[Any], drop: bool = False
    ) -> Self:
        """The elements that `select` would keep of an xarray object with the same coordinates."""
        template, dims = self._template(), list(self.sizes)
        if all(isinstance(name, str) and name in dims for name in names):
            dims = list(names)
        self = self._pinned(dims)
        for take in takes(template, select):
            self = self._take(take) if isinstance(take, Take) else self.isel(dict([take]), drop)
        return self

    def _take(self, take: Take) -> Self:
        if "year" in take.positions and {take.dim, *take.positions} != {"year"}:
            self = self._with_numbered_years()
        positions = {self._stored(shown): own for shown, own in take.positions.items()}
        dim = self._stored(take.dim) if take.dim in take.positions else take.dim
        return self._take_stored(replace(take, dim=dim, positions=positions))

    def _take_stored(self, take: Take) -> Self:
        """Like `_take`, for a `take` that has the engine's names of the dimensions."""
        if not any(own.form.dims & take.positions.keys() for own in self._variables.values()):
            raise RequestRefused(f"no variable has the dimension {' or '.join(take.positions)}")
        taken = self._each(take.of, lambda joint: joint)
        taken._joint = None
        return taken

    def _where_dropping(self, cond: Any, other: Any) -> Self:
        if not isinstance(cond, xr.DataArray):
            raise RequestRefused(
                "where can drop labels only by a condition that is an xarray.DataArray\n"
                "  Compute the condition first, or leave out drop."
            )
        masked = self.where(cond, other)
        kept = {str(dim): cond.any(set(cond.dims) - {dim}).values for dim in cond.dims}
        return masked.isel(kept)

    def _select(self, dim: str, by: Mapping[str, Any], is_scalar: bool, drop: bool) -> Self:
        selected = self._each(
            lambda own: own.select(dim, by, is_scalar, drop) if self._applies(dim, own) else own,
            lambda joint: joint.then("select", dim=dim, by=by),
        )
        kept = [name for name, own in selected._written.items() if own is self._variables[name]]
        return self._share_with(selected, {name: name for name in kept})

    def _is_one_label(self, dim: str, at: Any) -> bool:
        """Whether xarray loses `dim` when it selects `at`. Only the labels can tell.

        Refuses a number as a label of dates, which the engine would read as a year.
        """
        is_slice = isinstance(at, slice)
        given = [at.start, at.stop] if is_slice else [at.label if isinstance(at, Nearest) else at]
        has_integer = any(np.asarray(label).dtype.kind in "iu" for label in given)
        having = [own for own in self._variables.values() if dim in own.form.dims]
        if not having or (is_slice and not has_integer):
            return not is_slice
        selected = _labels_along(dim, having[0].select(dim, label_selector(at)))
        are_dates = selected.dtype.kind == "M" or hasattr(selected.values[0], "calendar")
        if are_dates and has_integer:
            raise RequestRefused(
                f"the labels of {dim} are dates, and cannot be selected by a number\n"
                '  Write a date as text, as in "2019", or use isel.'
            )
        if is_slice or selected.size > 1:
            return False
        if not (are_dates and isinstance(at, str)):
            return True
        # pandas takes text for a span of time if it is coarser than the resolution of all labels.
        with contextlib.suppress(KeyError, ValueError):
            return not _labels_along(dim, having[0]).sel({dim: at}).ndim
        return False

    @abstractmethod
    def _stored(self, shown: str) -> str:
        """The engine's name for the dimension that xarray calls `shown`."""

    @abstractmethod
    def _applies(self, dim: str, variable: Variable) -> bool:
        """Whether to pass a call about `dim` on to `variable`."""

    @abstractmethod
    def _each(
        self, change: Callable[[Variable], Variable], jointly: Callable[[Node], Node]
    ) -> Self:
        """The same object with each variable changed, and the chain that yields all of them."""


def years_need_numbers(operands: Sequence[Variable]) -> bool:
    """Whether the years of a `groupby` cannot meet other `operands` as the dates of their starts.

    That is so beside years that are numbers, and beside the years of another calendar.
    """
    if any(own.has("year") for own in operands):
        return True
    by_source = {
        own.source: (dim, replace(own, form=replace(own.form, periods={})))
        for own in operands
        for dim in own.form.dims
        if own.form.shown(dim) != dim
    }
    with contextlib.suppress(RequestRefused):  # What cannot be planned alone may yet run.
        starts = (_labels_along(*own).values[0] for own in by_source.values())
        return len(by_source) > 1 and len(set(map(type, starts))) > 1
    return False


def _labels_along(dim: str, variable: Variable) -> xr.DataArray:
    """The labels of `variable` along `dim`. Only one series is planned, which is quick."""
    for other in variable.form.dims:
        variable = variable if other == dim else variable.select(other, {"indices": [0, 1]})
    return Computation({variable.name: variable})._coordinate(variable.form.shown(dim))
