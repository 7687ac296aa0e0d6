"""`argmax` and `argmin`: the label of an extreme, where the labels are positions."""

from __future__ import annotations

from typing import Any, Self

import numpy as np
import xarray as xr

from gridshift.api.expressions import call
from gridshift.api.grouping import Groupable
from gridshift.api.reductions import Dims, is_false
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused

_FLAT = "position among all"


class Positions(Groupable):
    """The methods that Datasets and DataArrays share."""

    def argmax(self, dim: Dims = None, *, skipna: bool | None = None) -> Any:
        """The position of the first greatest value. As in xarray, a series of only NaN fails."""
        return self._position_of("idxmax", dim, skipna)

    def argmin(self, dim: Dims = None, *, skipna: bool | None = None) -> Any:
        """The position of the first least value. As in xarray, a series of only NaN fails."""
        return self._position_of("idxmin", dim, skipna)

    def _positions_of(self, reduction: str, dims: Any, skipna: bool | None) -> dict[str, Self]:
        """The position of an extreme along each of several `dims`."""
        dims, found = [*(self.dims if dims is ... else dims)], {}
        whole: Any = self._pinned(dims)
        whole = whole.drop_vars([key for key in self.coords if {*dims} & {*whole[key].dims}])
        flat = whole.stack({_FLAT: dims}, create_index=False)._position_of(reduction, _FLAT, skipna)
        for dim in reversed(dims):
            flat, found[dim] = flat // self.sizes[dim], flat % self.sizes[dim]
        return {dim: found[dim] for dim in dims}

    def _position_of(self, reduction: str, dim: Dims, skipna: bool | None) -> Any:
        if not isinstance(dim, str | None) and self._in_xarray is xr.DataArray:
            return self._positions_of(reduction, dim, skipna)
        along = self.dims[0] if dim is None and len(self.dims) == 1 else dim
        if not isinstance(along, str) or not self._all_have([along]) or is_false(skipna):
            raise RequestRefused(
                "argmax and argmin take one dimension that every variable has, and skip NaN"
            )
        positions = xr.Variable(along, np.arange(self.sizes[along], dtype="float64"))
        how = Aggregate([{"name": reduction}], (along,))

        def position(variable: Variable) -> Variable:
            found = variable.aggregate(how, in_dataset=self._in_xarray is xr.Dataset)
            return call("int64", [found])

        return self._pinned([along], ())._with_coordinates({along: positions})._each(position)
