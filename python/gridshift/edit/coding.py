"""Gives new values the type, packing and units of time that an array of a store has."""

from __future__ import annotations

import warnings
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr
from xarray.conventions import decode_cf_variable, encode_cf_variable

from gridshift.errors import RequestRefused

_KEYS = ("_FillValue", "missing_value", "scale_factor", "add_offset", "_Unsigned")
_TIME_KEYS = ("units", "calendar")


@dataclass(frozen=True)
class Coding:
    """How the stored numbers of the array `name` stand for its values."""

    name: str
    dtype: np.dtype[Any]
    attrs: dict[str, Any]

    @classmethod
    def of(cls, name: str, decoded: xr.Dataset, stored: xr.Dataset) -> Coding:
        encoding = decoded.variables[name].encoding
        attrs = {key: encoding[key] for key in _KEYS + _TIME_KEYS if encoding.get(key) is not None}
        # NaN is missing whether or not it is declared.
        attrs = {key: value for key, value in attrs.items() if np.all(value == value)}
        return cls(name, stored.variables[name].dtype, attrs)

    def is_same_as(self, other: Coding) -> bool:
        return self.dtype == other.dtype and repr(self.attrs) == repr(other.attrs)

    def encode(self, values: xr.Variable) -> np.ndarray:
        """The numbers to store. Refuses values that they would not give back, but for rounding."""
        encoding = self.attrs | ({"dtype": self.dtype} if self.dtype.kind in "iuf" else {})
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            try:
                encoded = encode_cf_variable(xr.Variable(values.dims, values.data, None, encoding))
                numbers: np.ndarray = encoded.values.astype(self.dtype, copy=False)
                back = decode_cf_variable(self.name, xr.Variable(values.dims, numbers, self.attrs))
                is_kept = self._are_close(values, back)
            except (TypeError, ValueError, OverflowError):
                is_kept = np.zeros(values.shape, bool)
        if not is_kept.all():
            how = ", ".join([str(self.dtype), *(f"{key}={own}" for key, own in self.attrs.items())])
            raise RequestRefused(
                f"the store cannot hold {self.name}={values.values[~is_kept].flat[0]}: it has {how}"
                "\n  Write all of the data to a new store, with an encoding that fits it."
            )
        return numbers

    def _are_close(self, values: xr.Variable, back: xr.Variable) -> np.ndarray:
        is_packed = "scale_factor" in self.attrs or "add_offset" in self.attrs
        if values.dtype.kind != "f" or not (is_packed or self.dtype.kind == "f"):
            return np.asarray((values == back) | (values.isnull() & back.isnull()))
        coarsest = np.finfo(min(values.dtype, back.dtype, key=lambda dtype: dtype.itemsize))
        error = 4 * float(coarsest.eps)
        step = abs(self.attrs.get("scale_factor", 1)) * (self.dtype.kind != "f")
        slack = step + error * abs(self.attrs.get("add_offset", 0)) + float(coarsest.tiny)
        return np.asarray(np.isclose(back.values, values.values, error, slack, equal_nan=True))


def check_units(name: str, new: xr.Dataset, old: xr.Dataset) -> None:
    """Refuses values that are in other units than those of the store."""
    ours, theirs = (dataset.variables[name].attrs.get("units") for dataset in (new, old))
    if None not in (ours, theirs) and ours != theirs:
        raise RequestRefused(
            f"{name} is in {ours!r}, and in the store it is in {theirs!r}\n"
            "  Convert it. If both mean the same, give it the store's units with assign_attrs."
        )


def check_cell_methods(name: str, new: xr.Dataset, old: xr.Dataset) -> None:
    """Refuses another statistic than the store's. xarray's reductions add no method."""
    ours, theirs = (dataset.variables[name].attrs.get("cell_methods") for dataset in (new, old))
    if None not in (ours, theirs) and not str(ours).startswith(str(theirs)):
        raise RequestRefused(
            f"{name} has the cell_methods {ours!r}, and in the store it has {theirs!r}\n"
            "  Rename it. If both mean the same, give it the store's with assign_attrs."
        )
