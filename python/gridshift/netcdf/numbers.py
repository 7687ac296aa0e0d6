"""Stores numbers so that xarray, netCDF4 and CDO all read the same values and the same gaps.

CDO honours only one mask, and ignores `_Unsigned` and the masks of 64-bit integers. So a variable
gets a plain type and one `_FillValue`, and every missing element is stored as that (journal 300).
A valid range changes no stored number (journal 1082).
"""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Hashable
from typing import Any

import numpy as np
import xarray as xr

from gridshift.errors import GridshiftError
from gridshift.result.dates import CFTIME_FILL

STORED_TYPE = "gridshift_stored_type"
"""The attribute that keeps a variable's type through a join, which pads integers with NaN."""
THREADS = "gridshift_threads"
"""The key in a variable's encoding of how many of its blocks may be read at once."""

_MASKS = ("_FillValue", "missing_value", CFTIME_FILL)
_RANGES = ("valid_range", "valid_min", "valid_max")
_PACKING = ("scale_factor", "add_offset")
_WIDER = {"int8": "i2", "uint8": "i2", "int16": "i4", "uint16": "i4"}
"""A type with room for a fill value. For all others it is float64."""
_EXACT_IN_FLOAT64 = 2**53
_CALENDARS_OF_NUMPY = ("standard", "gregorian", "proleptic_gregorian")


def of_values(variable: xr.Variable) -> xr.Variable:
    """The undecoded Dask array `variable` as a file holds it. Integers may be read once for it."""
    if variable.dtype == bool:
        attrs = {key: value for key, value in variable.attrs.items() if key != STORED_TYPE}
        return xr.Variable(variable.dims, variable.data.astype("i1"), attrs | {"dtype": "bool"})
    numbers = _Numbers(variable)
    dtype, fill = numbers.type_and_fill()
    data = variable.data.map_blocks(numbers.convert, dtype, fill, meta=np.empty(0, dtype))
    attrs = numbers.attrs(dtype, fill)
    if numbers.has_missing_dates_of_cftime():
        # xarray would fail on such a date, or read it as the epoch. It decodes only "since", while
        # UDUNITS and cftime also take capitals (journal 669).
        attrs["units"] = attrs["units"].replace(" since ", " SINCE ")
    return xr.Variable(variable.dims, data, attrs)


def keeps_bits(variable: xr.Variable, has_nan: bool) -> bool:
    """Whether `of_values` changes no element of `variable`, unless it changes the type."""
    numbers = _Numbers(variable)
    # All missing elements get one number, and 64-bit integers that have any get another type.
    may_have_mask = not has_nan if numbers.is_float else numbers.dtype.itemsize < 8
    return len(numbers.masks) <= may_have_mask


def one_mask(variable: xr.Variable) -> dict[str, str]:
    """The encoding by which nodes do to floats what `of_values` would, and nothing else."""
    numbers, attrs = _Numbers(variable), variable.attrs
    is_plain = not (attrs.keys() & {*_PACKING, "actual_range"} or _holds_times(attrs))
    if not (numbers.is_float and numbers.masks and is_plain):
        return {}
    key = "missing_value" if "missing_value" in attrs else "_FillValue"
    return {key: repr(float(numbers.masks[0]))}


def has_ranges(dataset: xr.Dataset) -> bool:
    """Whether a data variable has a valid range, which a job that stores other numbers checks."""
    return any(array.attrs.keys() & _RANGES for array in dataset.values())


def with_ranges_as_meant(
    dataset: xr.Dataset, rule_of: Callable[[Hashable], str | None], unpacked: Collection[str]
) -> tuple[xr.Dataset, list[str]]:
    """Renames each valid range by which netCDF4 and CDO should not mask. Warns if another masks.

    `rule_of` says whether the user has chosen to apply a variable's range, or to ignore it. Those
    readers would misread the ranges of the variables in `unpacked` (journal 2704).
    """
    dataset, warnings = dataset.copy(), []
    for name, variable in dataset.variables.items():
        keys = [key for key in _RANGES if key in variable.attrs]
        if variable.chunks is None or not keys:
            continue
        numbers = _Numbers(variable)
        if name not in unpacked and not numbers.fit_the_range_only_unpacked():
            if rule_of(name) == "apply" or not numbers.any(numbers.is_outside_range):
                continue
            if rule_of(name) != "ignore":
                warnings.append(
                    f"{name} has values outside its {' and '.join(keys)}. They are kept, and "
                    "netCDF4 and CDO take them for missing. If they are data, give --valid-range "
                    'ignore, or in Python valid_range="ignore".'
                )
                continue
        for key in keys:
            variable.attrs[f"source_{key}"] = _parse(variable.attrs.pop(key))
    return dataset, warnings


def of_labels(variable: xr.Variable) -> xr.Variable:
    """The undecoded coordinate `variable` as a file holds it. A valid range masks no label."""
    numbers = _Numbers(variable)
    values, _ = numbers.read(variable.values)
    if numbers.is_outside_range(values).any():
        numbers.bounds = {}
    dtype, fill = np.promote_types(numbers.dtype, "f4") if numbers.is_float else numbers.dtype, None
    if numbers.masks and (values.dtype != "i8" or variable.attrs.keys() & _MASKS):
        fill = numbers.masks[0]
    converted = values.astype(dtype)
    if fill is not None:
        converted = numbers.convert(variable.values, dtype, fill)
    return xr.Variable(variable.dims, converted, numbers.attrs(dtype, fill))


class _Numbers:
    """What a variable's attributes say of its stored numbers, by the rules of `cf/mask.rs`."""

    def __init__(self, variable: xr.Variable) -> None:
        self._data, self._attrs = variable.data, dict(variable.attrs)
        self._threads = variable.encoding.get(THREADS, 1)
        self._stored = self.dtype = np.dtype(self._attrs.pop(STORED_TYPE, variable.dtype.name))
        self.is_float, self._is_padded = self.dtype.kind == "f", variable.dtype != self._stored
        kind = {"true": "u", "false": "i"}.get(str(self._attrs.pop("_Unsigned", None)))
        if kind and not self.is_float:
            self.dtype = np.dtype(f"{kind}{self.dtype.itemsize}")
        named = [number for key in _MASKS for number in _parse(self._attrs.get(key))]
        if self.dtype == "i8" and _holds_times(self._attrs):
            named.append(np.iinfo("i8").min)
        masks = (mask for mask in map(self._element, named) if mask is not None)
        # A NetCDF source gets the default beside its own `missing_value`, which users know better.
        self.masks = sorted(masks, key=lambda mask: self.is_float and mask == _default_fill("f4"))
        self.bounds = {key: _parse(self._attrs[key]) for key in _RANGES if key in self._attrs}
        ends = [end for own in self.bounds.values() for end in own]
        is_packed = not self.is_float and self._attrs.keys() & _PACKING
        # As integers, such a range would be known to bound the stored numbers (journal 2703).
        self._has_range_in_floats = is_packed and any(
            isinstance(end, float) and math.isfinite(end) for end in ends
        )
        self.bounds = {key: list(map(self._bound, own)) for key, own in self.bounds.items() if own}

    def _element(self, number: float) -> Any:
        """The element that `number` stands for, if any. Under `_Unsigned` either sign does."""
        if self.is_float:
            with np.errstate(over="ignore"):
                element = self.dtype.type(number)
            return element if np.isfinite(element) or math.isinf(number) else None
        for dtype in (self.dtype, self._stored):
            limits = np.iinfo(dtype)
            whole = (
                limits.max if isinstance(number, float) and number == float(limits.max) else number
            )
            if limits.min <= whole <= limits.max and whole % 1 == 0:
                return dtype.type(int(whole)).view(self.dtype)
        return None

    def _bound(self, number: float) -> Any:
        return number if (element := self._element(number)) is None else element

    def is_outside_range(self, values: np.ndarray) -> np.ndarray:
        is_outside = np.zeros(values.shape, bool)
        for key, ends in self.bounds.items():
            if key != "valid_max":
                is_outside |= values < ends[0]
            if key != "valid_min":
                is_outside |= values > ends[-1]
        return is_outside

    def fit_the_range_only_unpacked(self) -> bool:
        """Whether a range in floats excludes every stored integer, and none of their values."""
        if not self._has_range_in_floats or self.any(lambda stored: ~self.is_outside_range(stored)):
            return False
        scale, offset = (
            [*_parse(self._attrs.get(key)), key == "scale_factor"][0] for key in _PACKING
        )
        return not self.any(lambda stored: self.is_outside_range(stored * float(scale) + offset))

    def read(self, block: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The numbers in `block`, and which of them are missing."""
        is_missing = np.isnan(block)
        if self._is_padded:
            block = np.where(is_missing, 0, block).astype(self._stored)
        values = block.view(self.dtype)
        for mask in self.masks:
            is_missing |= values == mask
        return values, is_missing

    def convert(self, block: np.ndarray, dtype: np.dtype[Any], fill: Any) -> np.ndarray:
        if not (self.masks or self._is_padded):
            return np.asarray(block.view(self.dtype), dtype)
        values, is_missing = self.read(block)
        return np.where(is_missing, dtype.type(fill), values.astype(dtype, copy=False))

    def type_and_fill(self) -> tuple[np.dtype[Any], Any]:
        """The type in the file, and the `_FillValue`, which integers without gaps do not have."""
        if self.is_float:
            return np.promote_types(self.dtype, "f4"), next(iter(self.masks), np.nan)
        has_gaps = self.masks or self._is_padded
        if self.dtype.itemsize == 8:
            return self._narrowed() if has_gaps else (self.dtype, None)
        if self.masks:
            return self.dtype, self.masks[0]
        wider = np.dtype(_WIDER.get(self.dtype.name, "f8"))
        if has_gaps:
            return wider, _default_fill(wider)
        # Without a `_FillValue`, netCDF4 and CDO take the default one for missing.
        default = _default_fill(self.dtype)
        holds_default = self.any(lambda values: values == default)
        return wider if holds_default else self.dtype, None

    def _narrowed(self) -> tuple[np.dtype[Any], Any]:
        """A type for 64-bit integers with gaps, in which CDO sees those, if one holds the rest."""
        if not self.any(lambda values: np.abs(values.astype("f8")) >= -_default_fill("i4")):
            fitting = (mask for mask in self.masks if -(2**31) <= int(mask) < 2**31)
            return np.dtype("i4"), next(fitting, _default_fill("i4"))
        is_exact = not self.any(lambda values: np.abs(values.astype("f8")) >= _EXACT_IN_FLOAT64)
        if self._is_padded and not is_exact:
            raise GridshiftError(
                "integers above 2^53 cannot be joined with other labels\n"
                "  Write a NetCDF file for each variable."
            )
        # cftime would decode a NaN as the epoch.
        if is_exact and CFTIME_FILL not in self._attrs:
            return np.dtype("f8"), np.nan
        return self.dtype, next(iter(self.masks), _default_fill(self.dtype))

    def has_missing_dates_of_cftime(self) -> bool:
        """Whether these are dates that xarray decodes with cftime, and one of them is missing."""
        calendar = str(self._attrs.get("calendar", "standard")).lower()
        needs_cftime = CFTIME_FILL in self._attrs or calendar not in _CALENDARS_OF_NUMPY
        are_dates = " since " in str(self._attrs.get("units"))
        return are_dates and needs_cftime and self._any_element(lambda _, is_missing: is_missing)

    def any(self, test: Any) -> bool:
        """Whether `test` holds for an element that is not missing."""
        return self._any_element(lambda values, is_missing: test(values) & ~is_missing)

    def _any_element(self, test: Any) -> bool:
        def holds(block: np.ndarray) -> np.ndarray:
            return np.asarray(test(*self.read(block)))

        found = self._data.map_blocks(holds, meta=np.empty(0, bool)).any()
        return bool(found.compute(scheduler="threads", num_workers=self._threads))

    def attrs(self, dtype: np.dtype[Any], fill: Any) -> dict[str, Any]:
        """The attributes, with those that CF wants in the variable's type cast to `dtype`."""
        attrs = {key: it for key, it in self._attrs.items() if key not in (*_MASKS, *_RANGES)}
        if fill is not None:
            keys = ["_FillValue", *({"missing_value"} & self._attrs.keys())]
            attrs |= dict.fromkeys(keys, dtype.type(fill))
        for key in attrs.keys() & _PACKING:
            attrs[key] = np.array(_parse(attrs[key]) or [key == "scale_factor"], "f8")
        for key, ends in self.bounds.items():
            cast = None if self._has_range_in_floats else _exactly(ends, dtype)
            attrs[key] = np.array(ends, "f8") if cast is None else cast
        if "valid_max" in attrs and not attrs.keys() & {"valid_min", "valid_range"}:
            # CDO would take the least positive float for the other end.
            attrs["valid_min"] = dtype.type(-np.inf if dtype.kind == "f" else np.iinfo(dtype).min)
        for key in attrs.keys() & {"flag_values", "flag_masks"}:
            flags = [] if isinstance(attrs[key], str) else map(self._bound, _parse(attrs[key]))
            if (cast := _exactly(list(flags), dtype)) is not None:
                attrs[key] = cast
        return attrs


def _exactly(numbers: list[Any], dtype: np.dtype[Any]) -> np.ndarray | None:
    """`numbers` as `dtype`, if there are any and it holds them all."""
    given = [number.item() if isinstance(number, np.generic) else number for number in numbers]
    try:
        with np.errstate(all="ignore"):
            cast = np.array(given, dtype)
    except (OverflowError, ValueError):
        return None
    return cast if given and cast.tolist() == given else None


def _parse(attribute: Any) -> list[float]:
    """The numbers in an attribute, which may be given as text. A word names none."""
    numbers: list[float] = []
    for item in attribute if isinstance(attribute, list) else [attribute]:
        for kind in (int, float):
            try:
                numbers.append(kind(str(int(item) if isinstance(item, bool) else item)))
                break
            except ValueError:
                continue
    return numbers


def _default_fill(dtype: Any) -> Any:
    import netCDF4

    return netCDF4.default_fillvals[np.dtype(dtype).str[1:]]


def _holds_times(attrs: dict[str, Any]) -> bool:
    return " since " in str(attrs.get("units")) or str(attrs.get("dtype")).startswith("timedelta")
