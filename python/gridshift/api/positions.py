"""`argmax` and `argmin`: the label of an extreme, where the labels are positions."""

from __future__ import annotations

from typing import Self

import numpy as np
import xarray as xr

from gridshift.api.expressions import call
from gridshift.api.grouping import Groupable
from gridshift.api.reductions import is_false
from gridshift.api.variable import Aggregate, Variable
from gridshift.errors import RequestRefused


class Positions(Groupable):
    """The methods that Datasets and DataArrays share."""

    def argmax(self, dim: str | None = None, *, skipna: bool | None = None) -> Self:
        """The position of the first greatest value. As in xarray, a series of only NaN fails."""
        return self._position_of("idxmax", dim, skipna)

    def argmin(self, dim: str | None = None, *, skipna: bool | None = None) -> Self:
        """The position of the first least value. As in xarray, a series of only NaN fails."""
        return self._position_of("idxmin", dim, skipna)

    def _position_of(self, reduction: str, dim: str | None, skipna: bool | None) -> Self:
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
