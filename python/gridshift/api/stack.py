"""xarray's `stack` and `unstack`, which are both selections of points (journal 1603).

No store can hold a MultiIndex, so a stacked dimension has only the coordinates that are its levels.
The graph says which those are, and `compute` makes the MultiIndex of them.
"""

from __future__ import annotations

import collections
import functools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, Self

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.computation import template_of
from gridshift.api.indexers import as_names
from gridshift.api.logical_plan import Node
from gridshift.api.reindex import Reindexing, fill_values, with_neighbours_in_gaps
from gridshift.api.selected import TakeArrays, numbered, position_name
from gridshift.api.take import Take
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
        return self

    def unstack(self, dim: Any = None, *, fill_value: Any = None) -> Self:
        """Undoes `stack`. A cell that has been left out since gets NaN or `fill_value`."""
        nodes = [variable.node for variable in self._written.values()]
        for name in as_names(dim or [name for name in self.dims if _stack_of(nodes, name)[0]]):
            self = self._unstacked(name, fill_value)
        return self

    @functools.wraps(Reindexing.compute)
    def compute(self, **options: Any) -> Any:
        return functools.reduce(self._with_stacked_index, self.dims, super().compute(**options))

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
        frame = self._with_stacked_index(numbered(self._template()), dim)
        if len(levels := getattr(frame.indexes.get(dim), "names", ())) < 2:
            raise RequestRefused(f"cannot unstack {dim}: stack has not made an index of it")
        fills = collections.defaultdict(lambda: np.nan, fill_values(frame.coords, fill_value))
        expected = self._expected(
            "unstack", lambda _: frame.astype(float).unstack(dim, fill_value=fills)
        )
        positions, templates = expected.variables[position_name(dim)], self._templates_by_name()
        exists = ~np.isnan(positions.values)
        filled = with_neighbours_in_gaps(positions.values.ravel(), exists.ravel())
        take = TakeArrays({dim: xr.Variable(levels, filled.reshape(positions.shape))})
        unstacked = self._pinned([dim])._without_coordinates(levels)._each(take.of)
        if not exists.all():
            unstacked = unstacked._filled(xr.DataArray(exists, dims=levels), fill_value, templates)
        along = {key: it for key, it in expected.coords.variables.items() if {*it.dims} & {*levels}}
        return unstacked._with_coordinates(along)._each(
            lambda variable: variable.transposed(sorted(variable.dims, key=levels.__contains__))
        )

    def _with_stacked_index(self, like: Any, dim: str) -> Any:
        """The xarray object `like`, with the MultiIndex that `stack` has given `dim`, if any."""
        stack, names = _stack_of(
            [variable.node for variable in self._written.values() if dim in variable.dims], dim
        )
        along = {name for name, labels in like.coords.variables.items() if labels.dims == (dim,)}
        if not stack or dim in like.coords or not {*names.values()} <= along:
            return like
        # `unstack` puts labels in the order of their levels, which is the one that they once had.
        before = template_of(Variable(self._source, stack, "", ()))
        labels = {name: like[name].variable.to_index() for name in names.values()}
        levels = [before[old].to_index().append(labels[new]).unique() for old, new in names.items()]
        codes = [*map(pd.Index.get_indexer, levels, labels.values())]
        index = pd.MultiIndex(levels, codes, names=[*labels])
        return like.drop_vars(labels).assign_coords(
            xr.Coordinates.from_pandas_multiindex(index, dim)
        )


def check_stacks_agree(variables: Iterable[Variable], excluded: Collection[str] = ()) -> None:
    """Refuses `variables` whose stacked dimensions have other cells, or another order of them.

    xarray aligns those by their MultiIndex. Here they would be put together by position.
    """
    having = collections.defaultdict(list)
    for variable in variables:
        for dim in {*variable.dims}.difference(excluded):
            having[dim].append(variable)
    for dim, along in having.items():
        if len(along) < 2 or not _stack_of([variable.node for variable in along], dim)[0]:
            continue
        first: dict[str, xr.Variable] = {}
        for variable in along:
            levels = _stack_of([variable.node], dim)[1].values()
            labels = template_of(variable).coords.variables if levels else {}
            for level in labels.keys() & levels:
                if not np.array_equal(first.setdefault(level, labels[level]), labels[level]):
                    raise RequestRefused(
                        f"an array does not match the others: it has different cells along {dim}\n"
                        "  Align them first, and stack them afterwards."
                    )


def _stack_of(nodes: Sequence[Node], dim: str) -> tuple[Node | None, dict[str, str]]:
    """The node that has made the index of `dim`, and the name that `nodes` have for each level."""
    seen: set[tuple[Node, str]] = set()
    pending: list[tuple[Node, str, Mapping[str, str]]] = [(node, dim, {}) for node in nodes]
    while pending:
        node, name, later_names = pending.pop()
        if (
            node.op == "take"
            and node.fields["dim"] == name
            and name not in node.fields["positions"]
        ):
            continue  # The dimension is made here. An earlier one of its name was another.
        match node.fields.get("change"):
            case {"index": {"dim": stacked, "levels": levels}} if stacked == name:
                return node, {level: later_names.get(level, level) for level in levels}
            case {"drop": names} | {"assign": names} if name in names:
                continue
            case {"rename": names}:
                name = next((old for old in names if names[old] == name), name)
                renamed = {old: later_names.get(new, new) for old, new in names.items()}
                later_names = {**later_names, **renamed}
        if (node, name) not in seen:
            seen.add((node, name))
            pending += [(earlier, name, later_names) for earlier in node.inputs]
    return None, {}
