"""The units in which archives hold temperature and precipitation, which Pint converts."""

from __future__ import annotations

import functools
import re
from typing import Any

import numpy as np

from gridshift.api.dataset import DataArray
from gridshift.errors import RequestRefused

_PRECIPITATION = ("mm", "mm/day", "kg/m**2", "kg/m**2/day")
"""A millimetre of water in a day, as a depth, a mass or a rate of either."""
_SCALES = {"c": "degC", "f": "degF", "k": "K"}


def from_celsius(degrees: float, temperature: DataArray) -> float:
    """`degrees` Celsius, in the units of `temperature`."""
    zero, step = _celsius_in(temperature.attrs.get("units"))
    converted: float = (weak(degrees) if step == 1 else weak(degrees) * step) + zero
    return converted


def kelvins_in_a_degree(temperature: DataArray) -> float:
    """A difference of 1 in `temperature`, in kelvins."""
    return 1 / _celsius_in(temperature.attrs.get("units"))[1]


def millimetres(precipitation: DataArray) -> float:
    """How many millimetres fall in a day on which `precipitation` is 1."""
    units = precipitation.attrs.get("units")
    for wanted in _PRECIPITATION:
        if (factor := _converted(1, _spelled_for_pint(units), wanted)) is not None:
            return factor
    raise _unsuitable(units, "mm/d")


def weak(threshold: Any) -> Any:
    """`threshold` as Python's number, so that it is compared in the precision of the data."""
    is_numpy = isinstance(threshold, np.generic | np.ndarray)
    return float(threshold) if is_numpy and threshold.ndim == 0 else threshold


def _celsius_in(units: object) -> tuple[float, float]:
    """0 °C in `units`, and what each further degree adds."""
    zero, hundred = (_converted(degrees, "degC", _spelled_for_pint(units)) for degrees in (0, 100))
    if zero is None or hundred is None:
        raise _unsuitable(units, "K")
    return zero, _rounded((hundred - zero) / 100)


def _spelled_for_pint(units: object) -> str:
    """`units` as UDUNITS and archives spell them, such as `kg m-2 s-1` or `degrees C`."""
    text = str(units).strip().removesuffix(" of water equivalent")
    scale = r"(?:deg(?:ree)?s?|°|º)?[ _.]*(c|f|k)(?:elsius|ahrenheit|elvins?)?"
    if found := re.fullmatch(scale, text.lower()):
        return _SCALES[found[1]]
    text = re.sub(r"^Kg", "kg", text)  # As the NCEP reanalyses have it.
    text = re.sub(r"^(kg(?=m)|mm(?=[sdh]))", r"\1 ", text)
    text = re.sub(r"(?<=[A-Za-z])(?:\*\*|\^)?([-+]?\d+)", r"**\1 ", text)
    return re.sub(r"\.(?=[A-Za-z])", " ", text)


@functools.cache
def _converted(number: float, units: str, wanted: str) -> float | None:
    """`number` of `units` in the `wanted` ones, unless those are unknown or of another kind."""
    import pint  # Its import takes longer than that of this whole package.

    # Pint evaluates arithmetic, and a file's attribute could ask for a power of any size.
    if re.search(r"\d", re.sub(r"(?<=[A-Za-z])\*\*[-+]?\d", "", f"{units} {wanted}")):
        return None
    try:
        return _rounded(pint.Quantity(float(number), units).m_as(wanted))
    except Exception:  # Pint's parser raises errors of many types.
        return None


def _rounded(factor: float) -> float:
    """`factor` without the error of its conversion, which would move a threshold."""
    return float(f"{factor:.12g}")


def _unsuitable(units: object, example: str) -> RequestRefused:
    return RequestRefused(
        f"cannot compute this index in the units {units!r}\n"
        f'  Convert the values, and state their units, as in assign_attrs(units="{example}").'
    )
