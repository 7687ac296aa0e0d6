"""Dates of cftime that may be missing, which xarray cannot decode by itself (journal 061)."""

from __future__ import annotations

from typing import Any

import numpy as np
import xarray as xr

from gridshift.result.concat import Readable

CFTIME_FILL = "cftime_fill_value"
"""The attribute that marks such an array. It holds the number that stands for no date."""


class CftimeDates:
    """Decodes `stored` as it is read. A missing date is NaN, as xarray itself gives it."""

    def __init__(self, stored: Readable, fill: float, encoding: dict[str, Any]) -> None:
        self._stored, self._fill, self._encoding = stored, fill, encoding
        self.shape, self.dtype = stored.shape, np.dtype(object)

    def __getitem__(self, key: tuple[slice, ...]) -> np.ndarray:
        numbers = np.asarray(self._stored[key])
        dates, is_date = np.full(numbers.shape, np.nan, object), numbers != self._fill
        if is_date.any():
            encoded = xr.Variable("cell", numbers[is_date], dict(self._encoding))
            dates[is_date] = xr.coders.CFDatetimeCoder(use_cftime=True).decode(encoded).values
        return dates
