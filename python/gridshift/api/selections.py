"""xarray's selections, which Datasets and DataArrays share."""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from dataclasses import replace
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api import carried, cell_bounds
from gridshift.api.arguments import MeetingLabels
from gridshift.api.computation import Computation, corner_of
from gridshift.api.elementwise import Elementwise
from gridshift.api.in_place import InPlace
from gridshift.api.indexers import (
    Nearest,
    chunk_rule,
    has_gaps,
    has_odd_period,
    index_selector,
    label_selector,
    may_be_duration,
    without_periods,
)
from gridshift.api.operands import holding
from gridshift.api.schema import merge_templates
from gridshift.api.selected import numbered, selected_by
from gridshift.api.variable import Variable
from gridshift.bounds import Bounds
from gridshift.errors import RequestRefused
from gridshift.plain import AnyVariable


class Selections(InPlace, MeetingLabels, Elementwise):
    """Selections by label and by position. Only the chunks that hold their elements are read."""

    _shares_coordinates = True
    """Whether each variable is known to have all of the Dataset's coordinates that fit it."""

    @property
    def dims(self) -> tuple[str, ...]:
        """The names of the dimensions."""
        variables = self._written.values()
        return tuple(dict.fromkeys(dim for variable in variables for dim in variable.dims))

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
        latitudes descend. DataArrays of xarray along common dimensions select points.
        """
        chosen = {**(indexers or {}), **by_name}
        if not chosen:
            return copy.copy(self)
        scalars = self._scalars_of(chosen)
        for name in [name for name in chosen if name not in self.dims and name in self.coords]:
            self = self._sel_by_auxiliary(name, chosen.pop(name), method, tolerance, drop)
        for dim, at in list(chosen.items()):
            if not method and has_odd_period(at):
                chosen[dim] = at = without_periods(at, self.indexes.get(dim))
            if not method and isinstance(at, slice) and isinstance(at.step, int) and at.step > 1:
                # The engine checks a range of labels, as it does those of longitudes.
                within = self.sel({dim: slice(at.start, at.stop)})
                self = within.isel({dim: slice(None, None, chosen.pop(dim).step)})
        is_plain = method in (None, "nearest") and tolerance is None
        by_xarray = {
            dim: at
            for dim, at in chosen.items()
            if not is_plain
            or has_gaps(at)
            or self._levels_of(dim)
            or (method and isinstance(at, slice))
            or (may_be_duration(at) and self._has_durations(dim))
        }
        for dim in [dim for dim in chosen if dim not in by_xarray]:
            at = Nearest(chosen[dim]) if method else chosen[dim]
            self = self._select(dim, label_selector(at), self._is_one_label(dim, at), drop)
        for dim, at in by_xarray.items() if is_plain and method else ():
            if (labels := np.asarray(at)).size and labels.dtype.kind in "iuf":
                # The engine refuses a longitude whose nearest label is not the nearest place.
                for end in (np.nanmin(labels), np.nanmax(labels)):
                    self._is_one_label(dim, Nearest(end.item()))
        if by_xarray:
            self, by_xarray = self._with_date_types_of(by_xarray)
            self = self._indexed(
                lambda eager: eager.sel(by_xarray, method, tolerance), by_xarray, drop
            )
        return self._with_coordinates(scalars) if scalars else self

    def _scalars_of(self, indexers: Mapping[str, Any]) -> dict[Hashable, xr.Variable]:
        """The new scalar coordinates on which `indexers` agree, such as the name of a station."""
        arrays = [at for at in indexers.values() if isinstance(at, xr.DataArray)]
        along = {name for at in arrays for name in (*at.dims, *at.coords) if at[name].ndim}
        given = [
            xr.Dataset(coords={name: labels.to_base_variable()})
            for dim, at in indexers.items()
            if isinstance(at, xr.DataArray)
            for name, labels in at.coords.variables.items()
            if name not in along and name not in (dim, *self.dims) and name not in self.coords
        ]
        scalars = xr.merge(given, compat="minimal").coords.variables if given else {}
        taken = getattr(self._template(), "data_vars", ()) if scalars else ()
        return {name: labels for name, labels in scalars.items() if name not in taken}

    def _sel_by_auxiliary(
        self, name: str, at: Any, method: str | None, tolerance: Any, drop: bool
    ) -> Self:
        """`sel` by a coordinate that is not its dimension's own, as WRF's XTIME is not."""
        if len(dims := self.coords[name].dims) != 1 or (isinstance(at, xr.DataArray) and at.ndim):
            raise RequestRefused(
                f"{name} is no dimension, so it must lie along one, and takes no DataArray\n"
                "  Use swap_dims first, or mask the array with where."
            )

        def select(numbered: xr.Dataset) -> xr.Dataset:
            indexed = numbered if name in numbered.xindexes else numbered.set_xindex(name)
            return indexed.sel({name: at}, method, tolerance)

        return self._take_as(select, dims, drop, read=[name])

    def _has_durations(self, dim: str) -> bool:
        """Whether the labels of `dim` are durations, which the engine knows only as numbers."""
        return dim in self.indexes and self.indexes[dim].dtype.kind == "m"

    def isel(
        self,
        indexers: Mapping[str, Any] | None = None,
        drop: bool = False,
        missing_dims: str = "raise",
        **by_name: Any,
    ) -> Self:
        """Selects by position, as `sel` does by label. Negative positions count from the end."""
        chosen = {**(indexers or {}), **by_name}
        if missing_dims != "raise":
            self._template().isel(dict.fromkeys(chosen, slice(None)), missing_dims=missing_dims)
            chosen = {dim: at for dim, at in chosen.items() if dim in self.dims}
        if not chosen:
            return copy.copy(self)
        by_xarray = {dim: at for dim, at in chosen.items() if has_gaps(at)}
        scalars = self._scalars_of(chosen)
        for dim, at in chosen.items():
            if dim not in by_xarray:
                self = self._select(dim, index_selector(dim, at), not isinstance(at, slice), drop)
        if by_xarray:
            self = self._indexed(lambda eager: eager.isel(by_xarray), by_xarray, drop)
        return self._with_coordinates(scalars) if scalars else self

    def sortby(self, variables: Any, ascending: bool = True) -> Self:
        """Sorts by a list of `variables`, which are names of coordinates or xarray arrays."""
        keys = [self.coords.get(key, key) if isinstance(key, str) else key for key in variables]
        names = [name for key in keys for name in getattr(key, "dims", [key])]
        return self._meeting(*keys)._take_as(
            lambda eager: eager.sortby(variables, ascending=ascending), names
        )

    def chunk(self, chunks: Mapping[str, Any] | int | None = None, **by_name: Any) -> Self:
        """Sets the tiles: a length, -1 for all, or for time "year", "month" or "day".

        Lengths count from the start of the selection. A `TimeResampler` works as a period. None
        leaves a dimension as it is. "auto" gives it what the other lengths of this call leave of
        about 4 MiB, unless it has a length already. One length alone stands for every dimension.
        """
        named = chunks if isinstance(chunks, Mapping) else dict.fromkeys(self.dims, chunks)
        given = {**named, **by_name}
        unknown = given.keys() - self.dims  # The engine names the dimension that may be meant.
        rules = {dim: chunk_rule(own) for dim, own in given.items() if own not in (None, "auto")}
        if rules:
            rules |= {
                dim: "auto" for dim, own in given.items() if own == "auto" and dim in self.dims
            }
        if unused := unknown - rules.keys():
            raise RequestRefused(f"there is no dimension {min(unused)!r}; choose from {self.dims}")

        def rechunk(variable: Variable) -> Variable:
            fitting = {dim: rules[dim] for dim in rules if dim in variable.dims or dim in unknown}
            node = variable.node.then("rechunk", chunks=fitting) if fitting else variable.node
            return replace(variable, node=node)

        return self._each(rechunk) if rules else copy.copy(self)

    def _indexed(
        self, select: Callable[[Any], Any], indexers: Mapping[str, Any], drop: bool
    ) -> Self:
        """`_take_as` for `sel` and `isel`. A mask may have been made from any coordinate."""
        has_mask = any(np.asarray(at).dtype == bool for at in indexers.values())
        met = self._meeting(*indexers.values())
        return met._take_as(select, indexers, drop, read=None if has_mask else ())

    def _take_as(
        self,
        select: Callable[[Any], Any],
        names: Iterable[Any],
        drop: bool = False,
        read: Collection[str] | None = None,
    ) -> Self:
        """The elements that `select` would keep of an xarray object with the same coordinates.

        Beside the indexes it looks only at the coordinates in `read`, if that is given.
        """
        dims = list(self.sizes)
        if all(isinstance(name, str) and name in dims for name in names):
            dims = list(names)
        selected = selected_by(select, self._with_stacked_indexes(numbered(self._template()), dims))
        kept = {dim: own for dim, own in selected.coordinates.items() if own.dims == (dim,)}
        bounds = cell_bounds.by_label(self, kept) if kept else None
        pinned = None if read is None else {*read, *selected.coordinates}
        self = self._pinned(dims, pinned).isel(selected.single, drop)
        for take in selected.takes:
            if not take.positions.keys() & self.dims:
                raise RequestRefused(f"no variable has the dimension {' or '.join(take.positions)}")
            points = take.positions if take.positions.keys() != {take.dim} else ()
            self = self._each(take.of, makes_coordinates_of=points)
            if points and not self._shares_coordinates:
                self._joined = None  # A variable may have the points' dimension without its labels.
        if arrays := selected.by_arrays:
            self = self._without_coordinates(selected.coordinates)
            self = self._each(arrays.of, makes_coordinates_of=arrays.positions)
        return self._with_coordinates(selected.coordinates, bounds)

    def _without_coordinates(self, names: Collection[Any]) -> Self:
        return self._each(lambda variable: variable.without_coordinates(names))

    def _with_coordinates(
        self,
        coordinates: Mapping[Hashable, AnyVariable],
        bounds: Mapping[Hashable, Bounds | None] | None = None,
    ) -> Self:
        """The same variables, each with those of the `coordinates` that fit it by position.

        Those have only the `bounds` that are given here.
        """
        holders = {
            str(name): carried.of_values(labels)
            if carried.is_large(str(name), labels)
            else holding(str(name), labels, (bounds or {}).get(name))
            for name, labels in coordinates.items()
        }
        return self._with_holders(holders)

    def _with_holders(self, holders: Mapping[str, Variable | carried.Carried]) -> Self:
        """The same variables, each with those of the coordinates in `holders` that fit it."""

        def assign(variable: Variable) -> Variable:
            for name, holder in holders.items():
                if set(holder.dims) <= set(variable.dims):
                    if isinstance(holder, Variable):
                        variable = variable.with_coordinates([name], of=holder)
                    else:
                        variable = carried.carrying(variable, name, holder)
                elif name not in {*variable.dims, *holder.dims}:  # It may have an older one.
                    variable = variable.without_coordinates([name])
            return variable

        assigned, known = self._each(assign), self._described
        if (
            known
            and holders
            and known.variables is self._written is self._variables
            and all(isinstance(holder, carried.Carried) for holder in holders.values())
            and not any(name in known.template.variables for name in holders)
        ):
            # The planner would say the same again, and must read all labels of a large mesh for it.
            template = self._combine(assigned._with_carried(known.parts), merge_templates)
            assigned._described = known._replace(variables=assigned._written, template=template)
        return assigned

    def _select(
        self, dim: str, by: Mapping[str, Any], squeeze: bool = False, drop: bool = False
    ) -> Self:
        selected = self._along_each(dim, lambda variable: variable.select(dim, by, squeeze, drop))
        selected._shares_coordinates &= not squeeze or drop or self._all_have([dim])
        before, after = self._variables, selected._variables
        kept = [name for name in after if after[name].node is before[name].node]
        return self._share_with(selected, {name: name for name in kept})

    def _is_one_label(self, dim: str, at: Any) -> bool:
        """Whether xarray loses `dim` when it selects `at`. Only the labels can tell.

        Refuses a number as a label of dates, which the engine would read as a year.
        """
        is_slice = isinstance(at, slice)
        given = [at.start, at.stop] if is_slice else [at.label if isinstance(at, Nearest) else at]
        has_integer = any(np.asarray(label).dtype.kind in "iu" for label in given)
        having = [variable for variable in self._variables.values() if dim in variable.dims]
        if not having or (is_slice and not has_integer):
            return not is_slice
        selected = corner_of(having[0].select(dim, label_selector(at)), whole=dim)[dim]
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
            return not corner_of(having[0], whole=dim)[dim].sel({dim: at}).ndim
        return False

    def _all_have(self, dims: Collection[str]) -> bool:
        return all(set(dims) <= set(variable.dims) for variable in self._written.values())

    def _changed(self, change: Callable[[str, Variable], Variable]) -> Self:
        """The same object with each variable changed, which is given with its name."""
        changed = copy.copy(self)
        variables = {name: change(name, variable) for name, variable in self._variables.items()}
        Computation.__init__(changed, variables)
        return changed

    def _each(
        self, change: Callable[[Variable], Variable], makes_coordinates_of: Collection[str] = ()
    ) -> Self:
        """The same object with each variable changed.

        If that turns the labels of some dimensions into other coordinates, a variable that lacks
        those dimensions does not get them.
        """
        changed = self._changed(lambda _, variable: change(variable))
        changed._shares_coordinates &= self._all_have(makes_coordinates_of)
        return changed

    def _along_each(self, dim: str, change: Callable[[Variable], Variable]) -> Self:
        """The same object with a `change` of each variable that has `dim`."""
        # If none has it, the engine says so, and names the dimension that may have been meant.
        is_unknown = dim not in self.dims
        return self._each(
            lambda variable: change(variable) if is_unknown or dim in variable.dims else variable
        )
