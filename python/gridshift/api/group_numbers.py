"""The group of each element, for a step that keeps all elements, as a grouped `cumsum` does."""

from __future__ import annotations

from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.periods import Grouping, runs_of
from gridshift.api.take import positions_of

_FREQUENCIES = {"year": "YS", "month": "MS", "day": "D"}


def group_runs(grouping: Grouping, labels: xr.DataArray) -> list[list[int]]:
    """The number of the group of each of a dimension's `labels`, as a plan spells them."""
    fields = dict(grouping.fields)
    if period := fields.pop("period", None):
        resampler = xr.groupers.TimeResampler(_FREQUENCIES.get(period, period), **fields)
        by_key = [resampler.factorize(labels).codes.values]
    else:
        by_key = [_codes(key, labels) for key in fields["keys"]]
    return runs_of(np.unique(by_key, axis=1, return_inverse=True)[1].ravel())


def _codes(key: Any, labels: xr.DataArray) -> np.ndarray:
    if isinstance(key, str):
        return np.unique(getattr(labels.dt, key), return_inverse=True)[1]
    return positions_of(key["codes"])
