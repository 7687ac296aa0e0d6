"""xarray's `stack`: a selection of points, one for each cell."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, Self

from gridshift.api.relabel import Relabelling
from gridshift.api.take import Take, numbered, position_name
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


class Stacking(Relabelling):
    """The method that Datasets and DataArrays share."""

    def stack(
        self,
        dim: Mapping[str, Sequence[Any]] | None = None,
        create_index: bool | None = True,
        **by_name: Sequence[Any],
    ) -> Self:
        """Makes one last dimension of several, as in `stack(cell=["lat", "lon"])`.

        Their labels become coordinates along it. `create_index` must be False.
        """
        if create_index is not False:
            raise RequestRefused(
                "no store can hold the MultiIndex that stack makes\n"
                "  Pass create_index=False, and call set_index on the result if you need one."
            )
        for new, old in {**(dim or {}), **by_name}.items():
            self = self._stacked(new, old)
        return self

    def _stacked(self, new: str, old: Sequence[Any]) -> Self:
        expected = self._expected("stack", lambda x: numbered(x).stack({new: old}, False))
        each = {dim: expected[position_name(dim)] for dim in self.dims}
        take = Take(new, {dim: it.values for dim, it in each.items() if it.dims == (new,)})

        def stacked(variable: Variable) -> Variable:
            taken = take.of(variable)
            return taken.transposed(sorted(taken.dims, key=new.__eq__))

        return self._pinned(take.positions)._each(stacked, makes_coordinates_of=take.positions)
