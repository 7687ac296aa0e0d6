"""The time of a lazy array, whatever it is called."""

from __future__ import annotations

import re
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api.schema import Schema
from gridshift.errors import RequestRefused


def has_dates(labels: xr.DataArray) -> bool:
    """Whether `labels` are dates, of NumPy or of cftime."""
    return labels.dtype.kind in "MO" and hasattr(labels, "dt")


def time_unit(labels: np.ndarray) -> str:
    """The unit in which xarray counts along dates or durations: their type's, or else seconds."""
    return np.datetime_data(labels.dtype)[0] if labels.dtype.kind in "Mm" else "s"


def as_numbers(labels: xr.Variable, origin: Any, unit: Any = "s") -> np.ndarray:
    """`labels` as float64. Dates and durations count from `origin`, in `unit`."""
    values = labels.values
    if values.dtype.kind in "iuf":
        return values.astype("float64")
    try:
        elapsed = np.asarray(values - origin)
        elapsed = elapsed if values.dtype.kind in "Mm" else elapsed.astype("timedelta64[us]")
        return np.asarray(elapsed / np.timedelta64(1, unit))
    except TypeError as error:
        raise RequestRefused(
            f"cannot compute with the labels along {labels.dims}: {error}"
        ) from error


def time_coordinate(array: Schema) -> str:
    """The coordinate that has the dates of one of the dimensions of `array`.

    As in the CF conventions and in `crates/formats/src/cf/time_axis.rs`, its name does not matter.
    """
    ranks = {
        str(name): (
            name in array.sizes,
            name == "time" or own.attrs.get("axis") == "T",
            own.attrs.get("standard_name") == "time",
        )
        for name, own in array.coords.items()
        if own.ndim == 1 and has_dates(own)
    }
    dated = [name for name, rank in ranks.items() if rank == max(ranks.values())]
    if not dated:
        raise RequestRefused(f"none of the dimensions {list(array.sizes)} has dates")
    if len(dated) > 1:
        raise RequestRefused(
            f"each of {list(dated)} could be the time\n"
            f'  Say which, as in rename({min(dated)}="time").'
        )
    return next(iter(dated))


def refusal_for_times(request: Callable[[], Any]) -> RequestRefused | None:
    """The planner's refusal of `request()`, if that is for missing files or overlapping steps."""
    try:
        with warnings.catch_warnings(action="ignore"):
            request()._plan_alone()
    except RequestRefused as refusal:
        return refusal if re.search(r'time_(gaps|overlaps)="allow"', str(refusal)) else None
    except (TypeError, ValueError):
        pass
    return None
