"""What a user's function computes, whichever period it is called for (journal 930).

A loop over the years may give its function the year, a file's name with the year in it, or that
year's weights. Any other change of its arguments, globals or helpers makes it another function.
"""

from __future__ import annotations

import datetime
import re
from types import CodeType, ModuleType
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.udf import adapters
from gridshift.udf.fingerprint import Fingerprint

DIGITS = 16
"""The length of a method's hash, with which a plan's fingerprint begins."""
_MAX_NUMBERS = 64
_STEPS_OF_A_PERIOD = {
    days * steps for days in (28, 29, 30, 31, 360, 365, 366) for steps in (1, 4, 8, 24)
}
_WHOLE_NUMBERS = frozenset(range(1, 3000))
_DATE = re.compile(r"(?<!\d)([12]\d{3})(?:[-_]?([01]\d)(?:[-_]?([0-3]\d))?)?(?!\d)")


class Method(Fingerprint):
    """A fingerprint without the versions of packages, and without what may belong to a period."""

    def __init__(self, value: Any) -> None:
        self.numbers: list[int] = []
        """What could be a year, a month, a day or a number of days. The hash leaves those out."""
        self._is_exact = False
        self._names: set[str] = set()
        self._modules: dict[str, ModuleType] = {}
        super().__init__(value)

    def _finish(self) -> str:
        return self._digest((self._walked, self._used_members())).hex()[:DIGITS]

    def _used_members(self) -> list[tuple[str, bytes]]:
        """What any code names of the user's modules. Their other functions may be edited."""
        used: dict[tuple[str, str], bytes] = {}
        while new := sorted(
            (module, name)
            for module, own in self._modules.items()
            for name in self._names.intersection(vars(own))
            if (module, name) not in used
        ):
            for module, name in new:
                used[module, name] = self._digest(vars(self._modules[module])[name])
        return [(name, digest) for (_, name), digest in used.items()]

    def _digest(self, value: Any) -> bytes:
        if self._is_exact:
            return super()._digest(value)
        # The members of a set have no order in which to list their numbers.
        self._is_exact = isinstance(value, CodeType | set | frozenset)
        digest = super()._digest(self._without_numbers(value))
        self._is_exact = False
        return digest

    def _without_numbers(self, value: Any) -> Any:
        if isinstance(value, xr.DataArray | np.ndarray) and value.ndim == 0:
            value = np.asarray(value)[()]
        if len(self.numbers) >= _MAX_NUMBERS:
            return value
        if isinstance(value, np.ndarray) and value.shape == (12,) and value.dtype.kind in "iuf":
            return value.tolist()  # It may hold the lengths of a year's months.
        if isinstance(value, datetime.date | np.datetime64 | pd.Period) or _is_cftime(value):
            value = str(value)
        if isinstance(value, str) and 0 < len(dates := _DATE.findall(value)) <= _MAX_NUMBERS:
            self.numbers += [int(part or 0) for date in dates for part in date]
            return _DATE.sub("#", value)
        is_numpys = isinstance(value, np.generic) and value.dtype.kind in "iuf"
        if (type(value) in (int, float) or is_numpys) and value in _WHOLE_NUMBERS:
            self.numbers.append(int(value))
            return ...
        return value

    def _parts(self, value: Any) -> Any:
        if isinstance(value, CodeType):
            self._names.update(value.co_names)
        if isinstance(value, ModuleType) and self._is_own(value.__name__):
            self._modules[value.__name__] = value
            return [value.__name__]
        if isinstance(value, adapters.GENERATORS) or _is_of_a_period(value):
            return []
        return super()._parts(value)

    def _add_import(self, module: str) -> None:
        """A package counts by its name alone, so that a new NumPy needs no new files."""


def _is_cftime(value: Any) -> bool:
    return type(value).__module__.startswith("cftime") and hasattr(value, "dayofyr")


def _is_of_a_period(value: Any) -> bool:
    """Whether `value` has the dates of at most a year, or an element for each step of one."""
    if isinstance(value, xr.DataArray | xr.Dataset):
        return any(map(_is_of_a_period, value.indexes.values()))
    if isinstance(value, pd.Series | pd.DataFrame):
        return _is_of_a_period(value.index)
    if isinstance(value, np.ndarray) and value.dtype.kind == "M":
        value = pd.Index(value.ravel())
    if isinstance(value, pd.DatetimeIndex | xr.CFTimeIndex):
        return bool(len(value)) and (value.max() - value.min()).days <= 366
    is_array = isinstance(value, np.ndarray | xr.Variable) and value.ndim > 0
    return is_array and value.shape[0] in _STEPS_OF_A_PERIOD
