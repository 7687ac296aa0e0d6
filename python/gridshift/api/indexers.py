"""The arguments of `sel`, `isel` and `chunk`, and their form in a logical plan.

Only what a logical plan cannot express is refused here. The engine checks the rest.
"""

from __future__ import annotations

import datetime
import re
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]

from gridshift.api.periods import chunk_period
from gridshift.errors import RequestRefused


@dataclass(frozen=True)
class Nearest:
    """An indexer that selects the label closest to `label`."""

    label: Any


def as_names(given: Any) -> tuple[Any, ...]:
    """One name or several."""
    return tuple(given) if isinstance(given, Iterable) and not isinstance(given, str) else (given,)


def chunk_rule(chunk: Any) -> int | str:
    """One argument of `chunk`: a length, -1 or "all" for the whole dimension, or a period."""
    if isinstance(chunk, int | np.integer):
        return "all" if chunk == -1 else int(chunk)
    if isinstance(chunk, tuple | list | float):
        raise RequestRefused(
            f"cannot make chunks of {chunk!r}\n"
            '  Give one length, -1, or for time "year", "month" or "day".'
        )
    return "all" if chunk == "all" else chunk_period(chunk)


def has_gaps(at: Any) -> bool:
    """Whether the indexer `at` may be anything but one element or a range without a step."""
    if isinstance(at, slice):
        return at.step not in (None, 1) or datetime.time in (type(at.start), type(at.stop))
    return np.ndim(at) > 0 or isinstance(at, datetime.time)


def may_be_duration(at: Any) -> bool:
    """Whether the label `at`, or an end of that slice, is a duration or text such as "6h"."""
    if isinstance(at, slice):
        return may_be_duration(at.start) or may_be_duration(at.stop)
    if isinstance(at, str):
        return bool(re.match(r"-?[\d.]+ ?[a-zA-Z]|\d+:\d", at))
    return isinstance(at, datetime.timedelta) or np.asarray(at).dtype.kind == "m"


def label_selector(at: Any) -> dict[str, Any]:
    """The `by` of a select operator, for an argument of `sel` without gaps."""
    if isinstance(at, slice):
        return {"between": [None if end is None else _label(end) for end in (at.start, at.stop)]}
    if isinstance(at, Nearest):
        return {"nearest": _label(at.label)}
    return {"label": _label(at)}


def index_selector(dim: str, at: Any) -> dict[str, Any]:
    """The `by` of a select operator, for an argument of `isel` without gaps."""

    def index(value: Any) -> int:
        if np.asarray(value).dtype.kind not in "iu":
            raise RequestRefused(
                f"cannot select {dim}={at!r} with isel\n  Give integers, or use sel."
            )
        return int(value)

    if isinstance(at, slice):
        return {"indices": [None if end is None else index(end) for end in (at.start, at.stop)]}
    start = index(at)
    return {"indices": [start, None if start == -1 else start + 1]}


def _label(label: Any) -> str:
    """`label` as text, which the engine reads by the type of the coordinate."""
    if isinstance(label, pd.Period):
        if text := _span(label):
            return text
        raise RequestRefused(
            f"cannot select by a Period of {label.freqstr} here\n  Write its first and last dates."
        )
    if not isinstance(label, str) and hasattr(label, "__array__"):
        label = np.asarray(label)[()]
    if isinstance(label, bytes):
        return label.decode()
    if isinstance(label, np.floating):
        return repr(float(label))  # A float32 of 0.1 is not the float64 that prints as 0.1.
    return _instant(label) or str(label)


def _span(period: pd.Period) -> str | None:
    """The text that selects `period`, if any. A year that ends in June prints as any year does."""
    text = str(period).removesuffix(":00") if period.freqstr in ("h", "H") else str(period)
    return None if re.search("[/Q]", text) or pd.Period(text).freq != period.freq else text


def has_odd_period(at: Any) -> bool:
    """Whether the label `at`, or an end of that slice, is a Period that no text selects."""
    ends = (at.start, at.stop) if isinstance(at, slice) else (at,)
    return any(isinstance(end, pd.Period) and not _span(end) for end in ends)


def without_periods(at: Any, labels: pd.Index | None) -> Any:
    """The indexer `at`, with instants in place of its Periods."""
    if not isinstance(labels, pd.DatetimeIndex) or not labels.is_monotonic_increasing:
        return at
    ends = (at.start, at.stop, at.step) if isinstance(at, slice) else (at, at, None)
    first, last = getattr(ends[0], "start_time", ends[0]), getattr(ends[1], "end_time", ends[1])
    if isinstance(at, slice) or len(within := labels[(labels >= first) & (labels <= last)]) != 1:
        return slice(first, last, ends[2])
    return within[0]


def _instant(label: Any) -> str | None:
    """A time as text, to the nanosecond: fewer digits would select a whole day or second."""
    if hasattr(label, "to_datetime64"):  # A Timestamp of pandas, which may have nanoseconds.
        label = label.to_datetime64()
    elif isinstance(label, datetime.date):
        label = np.datetime64(label)
    if isinstance(label, np.datetime64):
        return str(np.datetime_as_string(label, unit="ns"))
    if hasattr(label, "calendar"):  # A date of cftime.
        return f"{label.isoformat(timespec='microseconds')}000"
    return None
