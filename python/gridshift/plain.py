"""Variables that need only NumPy, and have the attributes of xarray's that weights are made from.

Importing xarray takes twice as long as regridding a week of ERA5 does (journal 2021).
"""

from __future__ import annotations

from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import numpy as np

if TYPE_CHECKING:
    import xarray as xr


@dataclass(frozen=True, eq=False)
class PlainVariable:
    """Decoded values along named dimensions."""

    dims: tuple[Hashable, ...]
    values: np.ndarray
    attrs: Mapping[Any, Any] = field(default_factory=dict)
    encoding: Mapping[Any, Any] = field(default_factory=dict)

    def __getattr__(self, name: str) -> Any:
        if name in ("dtype", "nbytes", "ndim", "shape", "size"):
            return getattr(self.values, name)
        raise AttributeError(name)


class PlainDataset(NamedTuple):
    """Variables by their names, and the names of those that are coordinates."""

    variables: Mapping[Hashable, AnyVariable]
    coords: Collection[Hashable]


AnyVariable: TypeAlias = "PlainVariable | xr.Variable"
AnyDataset: TypeAlias = "PlainDataset | xr.Dataset"


def along(variable: AnyVariable, sizes: Mapping[str, int]) -> np.ndarray:
    """The values with an axis for each of `sizes`, which is repeated if the variable lacks it."""
    dims = [*variable.dims, *(dim for dim in sizes if dim not in variable.dims)]
    values = variable.values.reshape(variable.shape + (1,) * (len(dims) - variable.ndim))
    values = values.transpose([dims.index(dim) for dim in sizes])
    return np.broadcast_to(values, np.broadcast_shapes(values.shape, tuple(sizes.values())))
