"""Where an xarray operand along time cuts a request short, for updates (journal 2601)."""

from __future__ import annotations

from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
import xarray as xr

CUTS = "gridshift_cuts"
"""The key in an operand's `encoding` for the field `cuts` of its literal."""


def cutting(operand: Any, dim: Hashable, cuts: list[list[int]]) -> Any:
    """The xarray object `operand`, whose series along the dates of `dim` note their `cuts`."""
    if not cuts or not hasattr(operand.indexes.get(dim), "year"):
        return operand
    operand = operand.copy(deep=False)
    for array in operand.data_vars.values() if isinstance(operand, xr.Dataset) else [operand]:
        if array.dims == (dim,):
            array.variable.encoding = {**array.encoding, CUTS: cuts}
    return operand


def noting_cuts(aligned: Any, given: Any, frames: Sequence[xr.Dataset], kept: xr.Dataset) -> Any:
    """`aligned`, with the places at which other `frames` lose dates because `given` lacks them."""
    for dim in given.indexes.keys() & kept.indexes.keys():
        if hasattr(index := kept.indexes[dim], "year"):
            all_dates = (frame.indexes[dim] for frame in frames if dim in frame.indexes)
            dropped = np.concatenate([own[~own.isin(given.indexes[dim])] for own in all_dates])
            cuts = [[0, len(index)]] * bool(dropped.size)
            if cuts and index.is_monotonic_increasing:
                cuts = [[at, at] for at in np.unique(index.searchsorted(dropped)).tolist()]
            aligned = cutting(aligned, dim, cuts)
    return aligned
