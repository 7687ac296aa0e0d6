"""Gives new values the type, packing and units of time that an array of a store has."""

from __future__ import annotations

import warnings
from dataclasses import dataclass
from typing import Any

import cftime
import numpy as np
import xarray as xr
from xarray.conventions import decode_cf_variable, encode_cf_variable

from gridshift.errors import RequestRefused
from gridshift.result.dates import CFTIME_FILL, CftimeDates

_MASKS = ("_FillValue", "missing_value")
_PACKING = ("scale_factor", "add_offset", "_Unsigned")
_RANGE = ("valid_range", "valid_min", "valid_max")
_DECODED = (*_MASKS, *_PACKING, "units", "calendar")
"""The attributes that xarray moves to the encoding of a variable, where it has applied them."""
CODING_KEYS = (*_DECODED, *_RANGE, "dtype", CFTIME_FILL)


@dataclass(frozen=True)
class Coding:
    """How the stored numbers of the array `name` stand for its values."""

    name: str
    dtype: np.dtype[Any]
    attrs: dict[str, Any]

    @classmethod
    def of(cls, name: str, decoded: xr.Dataset, stored: xr.Dataset) -> Coding:
        encoding, variable = decoded.variables[name].encoding, stored.variables[name]
        applied = variable.attrs if CFTIME_FILL in variable.attrs else encoding
        attrs = {
            key: (applied if key in _DECODED else variable.attrs).get(key) for key in CODING_KEYS
        }
        # NaN is missing whether or not it is declared.
        attrs = {key: own for key, own in attrs.items() if own is not None and np.any(own == own)}
        return cls(name, variable.dtype, attrs)

    def is_same_as(self, other: Coding) -> bool:
        return self.dtype == other.dtype and repr(self.attrs) == repr(other.attrs)

    def has_range(self) -> bool:
        return any(key in self.attrs for key in _RANGE)

    def has_range_beyond(self, other: Coding) -> bool:
        """Whether this has a valid range, and `other` would not mark the same values by its own."""
        return self.has_range() and not all(
            are_equal(self.attrs.get(key), other.attrs.get(key)) for key in _RANGE + _PACKING
        )

    def decode(self, numbers: np.ndarray) -> xr.Variable:
        """The values that `numbers` stand for, along one dimension."""
        attrs, numbers = dict(self.attrs), numbers.reshape(-1)
        if CFTIME_FILL in attrs:
            fill = attrs.pop(CFTIME_FILL)
            return xr.Variable("cell", CftimeDates(numbers, fill, attrs)[(slice(None),)])
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", xr.SerializationWarning)
            stored = xr.Variable("cell", numbers, attrs)
            return decode_cf_variable(self.name, stored, concat_characters=False).load()

    def convert(
        self, numbers: np.ndarray, source: Coding, checks_range: bool = False
    ) -> np.ndarray:
        """This coding's numbers for the `numbers` of `source`.

        Refuses values that they would not give back, but for rounding.
        """
        values = _with_text(source.decode(numbers))
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            try:
                converted = self._encode(values)
                is_kept = self._are_close(*comparable(values, self.decode(converted)))
                if checks_range and values.dtype.kind in "iuf":
                    is_kept = is_kept & ~self._are_invalid(converted, values)
            except (TypeError, ValueError, OverflowError, AttributeError):
                is_kept = np.zeros(values.shape, bool)
        if not is_kept.all():
            how = ", ".join([str(self.dtype), *(f"{key}={own}" for key, own in self.attrs.items())])
            raise cannot_hold(self.name, values.values[~is_kept][0], f"it has {how}")
        return converted.reshape(numbers.shape)

    def _encode(self, values: xr.Variable) -> np.ndarray:
        if self.dtype.kind == "S":
            return np.char.encode(values.values.astype(str)).astype(self.dtype)
        encoding = {key: self.attrs[key] for key in _DECODED if key in self.attrs}
        # xarray writes only one mark for a missing value, and reads them all.
        if marks := [encoding.pop(key) for key in _MASKS if key in encoding]:
            encoding["_FillValue"] = np.ravel(marks[0])[0]
        if self.dtype.kind in "iuf" and values.dtype.kind != "b":
            encoding["dtype"] = self.dtype

        def encoded(cells: np.ndarray) -> np.ndarray:
            variable = encode_cf_variable(xr.Variable("cell", cells, None, encoding))
            return np.asarray(variable.values.astype(self.dtype, copy=False))

        if CFTIME_FILL not in self.attrs:
            return encoded(values.values)
        numbers = np.full(values.shape, self.attrs[CFTIME_FILL], self.dtype)
        if (is_date := values.notnull().values).any():
            numbers[is_date] = encoded(values.values[is_date])
        return numbers

    def keeps_to_range(self, numbers: np.ndarray) -> bool:
        """Whether all of the stored `numbers` that are data lie in the valid range."""
        values = self.decode(numbers)
        if values.dtype.kind not in "iuf":
            return True
        return not self._are_invalid(numbers.reshape(-1), values).any()

    def _are_invalid(self, numbers: np.ndarray, values: xr.Variable) -> np.ndarray:
        """A range bounds the stored `numbers`. One in floats may instead bound their `values`."""
        kinds = {np.asarray(self.attrs[key]).dtype.kind for key in _RANGE if key in self.attrs}
        is_ambiguous = "f" in kinds or "_Unsigned" in self.attrs
        is_outside = self._is_outside(numbers) & values.notnull().values
        return np.asarray(is_outside & (not is_ambiguous or self._is_outside(values.values)))

    def _is_outside(self, numbers: np.ndarray) -> np.ndarray:
        ends = self.attrs.get("valid_min", -np.inf), self.attrs.get("valid_max", np.inf)
        try:
            least, greatest = np.asarray(self.attrs.get("valid_range", ends), "f8")
        except (TypeError, ValueError):
            return np.zeros(
                numbers.shape, bool
            )  # No reader applies a range that is not two numbers.
        if numbers.dtype.kind == "f":
            least, greatest = numbers.dtype.type(least), numbers.dtype.type(greatest)
        return np.asarray((least <= greatest) & ((numbers < least) | (numbers > greatest)))

    def _are_close(self, values: xr.Variable, back: xr.Variable) -> np.ndarray:
        is_packed = "scale_factor" in self.attrs or "add_offset" in self.attrs
        if values.dtype.kind != "f" or not (is_packed or self.dtype.kind == "f"):
            return np.asarray((values == back) | (values.isnull() & back.isnull()))
        coarsest = np.finfo(min(values.dtype, back.dtype, key=lambda dtype: dtype.itemsize))
        error = 4 * float(coarsest.eps)
        step = abs(self.attrs.get("scale_factor", 1)) * (self.dtype.kind != "f")
        slack = step + error * abs(self.attrs.get("add_offset", 0)) + float(coarsest.tiny)
        return np.asarray(np.isclose(back.values, values.values, error, slack, equal_nan=True))


def cannot_hold(name: str, value: object, reason: str) -> RequestRefused:
    return RequestRefused(
        f"the store cannot hold {name}={value}: {reason}\n"
        "  Write all of the data to a new store, with an encoding that fits it."
    )


def comparable(one: xr.Variable, other: xr.Variable) -> tuple[xr.Variable, xr.Variable]:
    """Both variables, with text and dates each in one type."""
    one, other = _with_text(one), _with_text(other)
    return _with_dates_like(one, other), _with_dates_like(other, one)


def _with_text(variable: xr.Variable) -> xr.Variable:
    """Gridshift reads NetCDF's `char` as text, and xarray as bytes."""
    if variable.dtype.kind not in "SOT":
        return variable
    items = [
        item.decode(errors="replace") if isinstance(item, bytes) else item
        for item in variable.values.reshape(-1).tolist()
    ]
    return xr.Variable(variable.dims, np.array(items, object).reshape(variable.shape))


def _with_dates_like(variable: xr.Variable, model: xr.Variable) -> xr.Variable:
    """xarray gives all dates of an array as cftime's if one is before 1678 or after 2262."""
    if variable.dtype.kind != "M" or not model.dtype.hasobject or not model.size:
        return variable
    calendar = getattr(model.values.flat[0], "calendar", None)
    if calendar not in ("standard", "proleptic_gregorian") or np.isnat(variable.values).any():
        return variable
    microseconds = variable.values.astype("M8[us]").astype("i8")
    dates = cftime.num2date(microseconds, "microseconds since 1970-01-01", calendar)
    return xr.Variable(variable.dims, np.asarray(dates, object))


def are_equal(ours: Any, theirs: Any) -> bool:
    """Whether two attributes are equal. Writers print a float32 with more or fewer digits."""
    one, other = _items(ours), _items(theirs)
    return len(one) == len(other) and all(map(_are_equal_items, one, other))


def _items(attribute: Any) -> list[Any]:
    """The numbers and the words of `attribute`. JSON has only text for NaN and infinity."""
    items: list[Any] = []
    for item in np.array(attribute, object).ravel().tolist():
        items += item.split() if isinstance(item, str) else [item]
    return [float(item) if item in ("NaN", "Infinity", "-Infinity") else item for item in items]


def _are_equal_items(one: Any, other: Any) -> bool:
    if isinstance(one, float | np.floating) and isinstance(other, float | np.floating):
        return bool(np.isclose(one, other, float(np.finfo("f4").eps), 0, equal_nan=True))
    return bool(one == other)
