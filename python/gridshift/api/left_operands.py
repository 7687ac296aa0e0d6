"""An xarray object on the left of an operator, as in `weights * lazy` (journal 1521).

xarray has no way to leave an operator to a foreign operand: it would pass on a bare NumPy array,
without its labels. So its operators are wrapped, and change only if the other operand is lazy.
"""

from __future__ import annotations

import functools
from typing import Any

import xarray as xr

from gridshift.api.elementwise import OPERATORS, Elementwise


def _wrap(xarray_class: type, name: str, function: str) -> None:
    original = getattr(xarray_class, name)

    @functools.wraps(original)
    def operator(self: Any, other: Any) -> Any:
        if isinstance(other, Elementwise):
            return other._apply(function, [self, other], named="common")
        return original(self, other)

    setattr(xarray_class, name, operator)


def accept_lazy_operands() -> None:
    """Makes xarray's operators give a lazy result if their right operand is lazy."""
    for xarray_class in (xr.DataArray, xr.Dataset):
        for name, function in OPERATORS.items():
            _wrap(xarray_class, f"__{name}__", function)
