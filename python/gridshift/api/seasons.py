"""xarray's groupers of time: `TimeResampler`, `SeasonGrouper` and `SeasonResampler`.

Seasons may overlap, and leave out some steps. So their members are selected, and then grouped by
their labels.
"""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any, cast

import numpy as np
import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.grouping import Groupable, GroupBy, Resample
from gridshift.api.members import Members
from gridshift.api.reductions import Dims
from gridshift.api.variable import Aggregate
from gridshift.errors import RequestRefused

_OF_SEASONS = (xr.groupers.SeasonGrouper, xr.groupers.SeasonResampler)


def by_time_grouper(members: Members) -> Resample | None:
    """The groups, if the call in `members` has one of these groupers. `resample` knows one."""
    first = members.args[0] if members.args else None
    match [*(first if isinstance(first, Mapping) else members.kwargs).items()]:
        case [(dim, xr.groupers.TimeResampler() as grouper)] if members.method == "groupby":
            resampled: Resample = members.array.resample({dim: grouper})
            return resampled
        case [(_, grouper)] if isinstance(grouper, _OF_SEASONS):
            return _by_seasons(members)
    return None


def _by_seasons(members: Members) -> Seasons:
    layout, dim = members.layout(), members.dim
    (name,) = layout.dims
    labels = layout.dropna(name).sortby(lambda numbers: numbers)[name].values
    each = [positions for _, positions in members.positions]
    positions, key = np.concatenate(each), np.repeat(labels, [*map(len, each)])
    order = np.argsort(positions, kind="stable")
    array = members.at(positions[order])
    grouped = array.groupby(xr.DataArray(key[order], {dim: array[dim].variable}, dim, name))
    return Seasons(
        **{own.name: getattr(grouped, own.name) for own in fields(grouped)},
        _labels=layout[name].variable,
        _overlap=np.unique(positions).size < positions.size,
        _has_each_once=np.array_equal(positions[order], np.arange(members.array.sizes[dim])),
    )


@dataclass(frozen=True, eq=False)
class Seasons(GroupBy):
    """An array grouped by seasons. A reduction has them in the grouper's order."""

    _labels: xr.Variable = field(kw_only=True)
    _overlap: bool = field(kw_only=True)
    _has_each_once: bool = field(kw_only=True)

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        reduced: Any = super()._reduce(how, dim)
        if not isinstance(reduced, Groupable):
            raise RequestRefused("seasons take one reduction at a time\n  Merge the results.")
        (name,), seasons = self._labels.dims, cast(Any, reduced)
        if self._overlap and name != self._dim and seasons._in_xarray is xr.DataArray:
            seasons = seasons.transpose(..., name)  # As xarray has them.
        return cast(Computation, seasons.reindex({name: self._labels}))

    def _ungrouped(self, operands: Any, is_operator: bool) -> list[Any]:
        self._check_has_each_once()
        return super()._ungrouped(operands, is_operator)

    def cumsum(self, dim: str | None = None) -> Any:
        self._check_has_each_once()
        return super().cumsum(dim)

    def _check_has_each_once(self) -> None:
        if not self._has_each_once:
            raise RequestRefused(
                "these seasons overlap or leave out some steps, so they can only be reduced"
            )
