"""Turns the arguments of xarray's `resample` and `groupby` into a plan's `grouping`."""

from __future__ import annotations

import datetime
import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.errors import RequestRefused

COMPONENTS = ("year", "quarter", "season", "month", "dayofyear", "day", "hour", "minute")
"""The parts of a date that the engine can group by."""

_MAX_CHANGES = 1 << 20
"""A plan is too long before the steps of a given key have changed this often."""
_CALENDAR_PERIODS = {
    **dict.fromkeys(["year", "YS", "YS-JAN", "YE", "YE-DEC"], "year"),
    **dict.fromkeys(["month", "MS", "ME"], "month"),
    **dict.fromkeys(["day", "D"], "day"),
}
_FREQUENCY = re.compile(r"year|month|day|\d*(s|min|h|D|W(-[A-Z]{3})?|M[SE]|[QY][SE](-[A-Z]{3})?)")
_CHOICES = {
    "closed": (None, "left", "right"),
    "label": (None, "left", "right"),
    "origin": ("start_day", "start", "epoch"),
}


@dataclass(frozen=True)
class Grouping:
    """How one dimension is grouped."""

    dim: str
    fields: Mapping[str, Any]
    """The other fields of the plan's `grouping`."""

    @property
    def keys(self) -> list[str]:
        """The dimensions that keys put in place of `dim`. There are none for periods."""
        return [key if isinstance(key, str) else key["name"] for key in self.fields.get("keys", ())]


def resampling(frequency: Any, **options: Any) -> dict[str, Any]:
    """The fields for a frequency such as "QS-DEC", or for an `xarray.groupers.TimeResampler`."""
    if isinstance(frequency, xr.groupers.TimeResampler):
        options = {name: getattr(frequency, name) for name in (*_CHOICES, "offset")}
        frequency = frequency.freq
    for name, choices in _CHOICES.items():
        if not isinstance(options[name], str | None) or options[name] not in choices:
            raise RequestRefused(f"cannot resample with this {name}\n  Choose from {choices}.")
    if isinstance(frequency, datetime.timedelta):
        frequency = _in_seconds(frequency)
    name = str(getattr(frequency, "freqstr", frequency))
    if not _FREQUENCY.fullmatch(name):
        raise RequestRefused(
            f"cannot resample by {name!r}\n"
            '  Use a multiple of s, min, h, D, W, MS, ME, QS, QE, YS or YE, as in "6h" or "QS-DEC".'
        )
    options["offset"] = None if options["offset"] is None else _in_seconds(options["offset"])
    given = {key: value for key, value in options.items() if value not in (None, "start_day", "0s")}
    is_plain = name.removeprefix("1") in _CALENDAR_PERIODS and "E" not in name
    return {"period": _CALENDAR_PERIODS[name.removeprefix("1")] if is_plain else name, **given}


def chunk_period(frequency: Any) -> str:
    """The period of a chunk: "year", "month" or "day"."""
    given = getattr(frequency, "freq", frequency)
    name = str(getattr(given, "freqstr", given))
    side = "right" if "E" in name else "left"
    usual = {"closed": (None, side), "origin": ("start_day",), "offset": (None,)}
    is_usual = given is frequency or all(
        getattr(frequency, option, values[0]) in values for option, values in usual.items()
    )
    if name.removeprefix("1") not in _CALENDAR_PERIODS or not is_usual:
        raise RequestRefused(
            f"cannot group chunks by {frequency!r}\n"
            '  Use "YS" or "YE" for years, "MS" or "ME" for months, or "D" for days.'
        )
    return _CALENDAR_PERIODS[name.removeprefix("1")]


def given_key(group: xr.DataArray) -> dict[str, Any]:
    """The key that groups by the values of `group`, which has one dimension and a name."""
    # xarray keeps the order of a dimension's own coordinate if that strictly descends.
    index = pd.Index(group.values)
    descends = group.dims == (group.name,) and index.is_unique and index.is_monotonic_decreasing
    codes, labels = pd.factorize(group.values, sort=not descends)
    floats = "floats32" if labels.dtype == "float32" else "floats"
    kind = {"i": "integers", "u": "integers", "f": floats}.get(labels.dtype.kind)
    if kind is None and all(isinstance(label, str) for label in labels):
        kind = "text"
    if kind is None or codes.min() < 0 or (kind == floats and np.isinf(labels).any()):
        raise RequestRefused(
            f"cannot group by the values of {group.name!r}\n"
            "  They must be finite numbers or strings. Select the elements that have one first."
        )
    if np.count_nonzero(np.diff(codes, 2)) > _MAX_CHANGES:
        raise RequestRefused(
            f"{group.name!r} changes too often for its groups to be listed\n"
            "  Such groups take count, sum, mean, min, max, std and var."
        )
    return {"name": str(group.name), "labels": {kind: labels.tolist()}, "codes": runs_of(codes)}


def runs_of(codes: np.ndarray) -> list[list[int]]:
    """The numbers of groups as progressions: a start, a step of 0 or 1, and a count for each."""
    starts = np.flatnonzero(np.diff(codes, prepend=-1))
    lengths = np.diff(starts, append=codes.size)
    runs: list[list[int]] = []
    for code, length in zip(codes[starts].tolist(), lengths.tolist(), strict=True):
        if length == 1 and runs and runs[-1][1] == 1 and runs[-1][0] + runs[-1][2] == code:
            runs[-1][2] += 1
        else:
            runs.append([code, int(length == 1), length])
    return runs


def _in_seconds(length: Any) -> str:
    seconds = pd.Timedelta(length).total_seconds()
    if not seconds.is_integer():
        raise RequestRefused(f"cannot resample with {length!r}\n  Give whole seconds.")
    return f"{int(seconds)}s"
