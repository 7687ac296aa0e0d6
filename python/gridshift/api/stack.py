"""xarray's `stack` and `unstack`, which are both selections of points (journal 1603)."""

from __future__ import annotations

import collections
import functools
from collections.abc import Mapping, Sequence
from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api import cell_bounds
from gridshift.api.indexers import as_names
from gridshift.api.missing_files import check_has_no_gap
from gridshift.api.reindex import Reindexing, fill_values, with_neighbours_in_gaps
from gridshift.api.selected import TakeArrays, numbered, position_name
from gridshift.api.take import Take
from gridshift.api.time_axis import has_dates
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


class Stacking(Reindexing):
    """The methods that Datasets and DataArrays share."""

    def stack(
        self,
        dim: Mapping[str, Sequence[Any]] | None = None,
        create_index: bool | None = True,
        **by_name: Sequence[Any],
    ) -> Self:
        """Makes one last dimension of several, as in `stack(cell=["lat", "lon"])`.

        Their labels become coordinates along it. Only `compute` makes a MultiIndex of those.
        """
        for new, old in {**(dim or {}), **by_name}.items():
            self = self._stacked(new, old, create_index)
        return self.copy()

    def unstack(self, dim: Any = None, *, fill_value: Any = None) -> Self:
        """Undoes `stack`. A cell that has been left out since gets NaN or `fill_value`."""
        for name in as_names(dim or [*filter(self._levels_of, self.dims)]):
            self = self._unstacked(name, fill_value)
        return self.copy()

    @functools.wraps(Reindexing.compute)
    def compute(self, **options: Any) -> Any:
        return self._with_stacked_indexes(super().compute(**options), self.dims)

    def _stacked(self, new: str, old: Sequence[Any], create_index: bool | None) -> Self:
        expected = self._expected("stack", lambda x: numbered(x).stack({new: old}, create_index))
        each = {dim: expected[position_name(dim)] for dim in self.dims}
        take = Take(new, {dim: it.values for dim, it in each.items() if it.dims == (new,)})
        levels = [*expected.indexes[new].names] if new in expected.indexes else []
        if levels and not self._all_have(levels):  # Each variable needs all levels.
            self = self._each(functools.partial(self._repeated_along, levels))

        def stacked(variable: Variable) -> Variable:
            taken = take.of(variable)
            taken = taken.transposed(sorted(taken.dims, key=new.__eq__))
            return taken.relabel({"index": {"dim": new, "levels": levels}}) if levels else taken

        counted = {dim: self._coordinate(dim).variable for dim in levels if dim not in self.coords}
        labelled = self._pinned(take.positions)._with_coordinates(counted)
        return labelled._each(stacked, makes_coordinates_of=take.positions)

    def _repeated_along(self, dims: Sequence[str], variable: Variable) -> Variable:
        """`variable` with all of `dims`, if it has any of them."""
        for dim in dims if {*dims} & {*variable.dims} else ():
            if dim not in variable.dims:
                donor = next(other for other in self._variables.values() if dim in other.dims)
                variable = variable.expanded(dim, self.sizes[dim]).relabel("share", donor)
        return variable

    def _unstacked(self, dim: str, fill_value: Any) -> Self:
        frame = self._with_stacked_indexes(numbered(self._template()), [dim])
        if len(levels := getattr(frame.indexes.get(dim), "names", ())) < 2:
            raise RequestRefused(f"cannot unstack {dim}: stack has not made an index of it")
        if not any(has_dates(frame[level]) for level in levels):
            check_has_no_gap(self, dim)
        fills = collections.defaultdict(lambda: np.nan, fill_values(frame.coords, fill_value))
        expected = self._expected(
            "unstack", lambda _: frame.astype(float).unstack(dim, fill_value=fills)
        )
        positions, templates = expected.variables[position_name(dim)], self._templates_by_name()
        exists = ~np.isnan(positions.values)
        filled = with_neighbours_in_gaps(positions.values.ravel(), exists.ravel())
        take = TakeArrays({dim: xr.Variable(levels, filled.reshape(positions.shape))})
        read = [name for name, labels in self.coords.items() if dim in labels.dims]
        unstacked = self._pinned([dim], read)._without_coordinates(levels)._each(take.of)
        if not exists.all():
            is_cell = xr.DataArray(exists, dims=levels)
            unstacked = unstacked._filled(is_cell, self._in_own_types(fill_value), templates)
        along = {key: it for key, it in expected.coords.variables.items() if {*it.dims} & {*levels}}
        return unstacked._with_coordinates(along, cell_bounds.by_label(self, along))._each(
            lambda variable: variable.transposed(sorted(variable.dims, key=levels.__contains__))
        )
