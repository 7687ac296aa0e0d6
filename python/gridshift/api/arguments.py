"""Where a lazy array meets the labels of its arguments: operands, indexers, keys and weights.

Such an xarray object was often made from the array's own coordinates, and is applied by position.
"""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Collection, Iterable, Mapping
from dataclasses import replace
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api import label_notes
from gridshift.api.computation import Computation
from gridshift.api.operands import large_indexes_of
from gridshift.api.stacked_index import check_same_cells, stack_of, with_stacked_index
from gridshift.api.time_axis import has_dates


class MeetingLabels(Computation):
    """What every method needs that takes labels, or xarray objects that have them."""

    def _meeting(self, *arguments: Any) -> Self:
        """This object, pinned to the coordinates from which `arguments` may have been made.

        Refuses one that has the cells of a stacked dimension in another order.
        """
        read, by_position = set(), set[Any]()
        for given in (own for own in arguments if isinstance(own, xr.DataArray | xr.Dataset)):
            by_position.update(dim for dim in large_indexes_of(given) if dim in self.sizes)
            for name in given.coords.keys() - given.dims:
                ours, theirs = self._template().coords.variables.get(name), given[name].variable
                if ours is None or ours.sizes != theirs.sizes:
                    continue
                if ours.ndim == 1 and name in self._levels_of(ours.dims[0]):
                    check_same_cells(ours.dims[0], ours, theirs)
                with contextlib.suppress(TypeError):  # Such as dates of two calendars.
                    if _may_be_made_of(given, name) and ours.broadcast_equals(theirs):
                        read.add(name)
        return self._pinned(by_position, read) if read or by_position else self

    def _pinned(self, dims: Iterable[Any], coordinates: Collection[Any] | None = None) -> Self:
        """Pins a stacked dimension by the values of its levels.

        Its own digest may name its source, which gets another name in a request of several.
        """
        dims = set(dims)
        levels = {dim: {*self._levels_of(dim)} for dim in dims}
        stacked = {dim for dim in dims if levels[dim] and levels[dim] <= self.coords.keys()}
        if not stacked:
            return super()._pinned(dims, coordinates)
        if coordinates is None:
            coordinates = [name for name, own in self.coords.items() if set() < {*own.dims} <= dims]
        of_stacked = [level for dim in stacked for level in levels[dim]]
        return super()._pinned(dims - stacked, {*coordinates, *of_stacked})

    def _with_date_types_of(self, indexers: Mapping[str, Any]) -> tuple[Self, dict[str, Any]]:
        """This object and `indexers`, with dates of one calendar in one type."""
        converted = dict(indexers)
        for dim, at in indexers.items():
            if isinstance(at, slice | tuple) or dim not in self.indexes:
                continue
            ours, theirs = np.asarray(self.indexes[dim]), np.asarray(at)
            if date_type := label_notes.common_date_type(ours, theirs):
                self, dates = (
                    self._noting({dim: date_type}),
                    label_notes.as_dates(theirs, date_type),
                )
                if isinstance(at, xr.DataArray):
                    others = at.drop_vars(dim, errors="ignore").coords
                    converted[dim] = xr.DataArray(dates, others, at.dims)
                else:
                    converted[dim] = xr.Variable(getattr(at, "dims", [dim] * dates.ndim), dates)
        return self, converted

    def _noting(self, notes: Mapping[str, str]) -> Self:
        """The same variables, with these `notes` of their coordinates."""
        noted = copy.copy(self)
        noted._variables = {
            name: replace(variable, node=label_notes.noted(variable.node, notes))
            for name, variable in self._variables.items()
        }
        return noted

    def _levels_of(self, dim: Any) -> Collection[str]:
        """The coordinates that index `dim` together, if it is stacked."""
        having = [variable.node for variable in self._written.values() if dim in variable.dims]
        return stack_of(having, dim)[1].values()

    def _with_stacked_indexes(self, like: Any, dims: Iterable[Any]) -> Any:
        """The xarray object `like`, with the MultiIndex that `stack` has given each of `dims`."""
        for dim in dims:
            like = with_stacked_index(like, dim, self._written.values())
        return like


def _may_be_made_of(given: xr.DataArray | xr.Dataset, name: Any) -> bool:
    """Whether the values of `given` may follow from its coordinate `name`.

    A scalar, such as the start of a forecast, comes along with anything that is taken from an
    array. So it counts only for another scalar, for dates, and for what is named after it.
    """
    if given[name].ndim or not given.dims:
        return True
    return isinstance(given, xr.DataArray) and (given.name == name or has_dates(given))
