"""Tells the units that a function has stated from those that xarray has merely passed on.

Journals 3881 and 4022 have the reasons. This module is pickled by value, so it must import nothing
of Gridshift.
"""

from __future__ import annotations

import functools
import inspect
import sys
from collections.abc import Callable, Collection
from typing import Any

import xarray as xr

QUANTITY = ("units", "units_metadata", "long_name", "standard_name")
DESCRIPTIONS = (*QUANTITY, "cell_methods")
_OPERATORS = "add and eq floordiv ge gt le lt matmul mod mul ne or pow sub truediv xor"
_CHANGE_UNITS = (
    "__array_ufunc__ all any apply_ufunc argmax argmin corr count cov cumprod cumulative_integrate "
    "differentiate dot integrate isin isnull notnull polyval prod rank sum_of_squares "
    "sum_of_weights var"
)
"""With `_OPERATORS`, xarray's methods and functions that may change units."""
_KEEP_UNITS = "cumsum first last max mean median min percentile quantile std sum"
"""The functions with which `reduce` keeps units. Each has a twin such as `nanmax` too."""
_MODULES_OF_GROUPS = ("groupby", "resample", "rolling", "weighted")


class Inherited(str):
    """An attribute that the function has not given to the array that now has it."""


def as_inherited(value: Any, keys: Collection[str] = QUANTITY) -> Any:
    """`value`. If it is an xarray object, these attributes no longer count as stated."""
    if isinstance(value, xr.DataArray | xr.Dataset | xr.Variable):
        for own in (value, *(value.data_vars.values() if isinstance(value, xr.Dataset) else ())):
            texts = {key: own.attrs[key] for key in keys if isinstance(own.attrs.get(key), str)}
            own.attrs = own.attrs | {key: Inherited(text) for key, text in texts.items()}
    return value


def watching(task: Callable[..., Any], *arguments: Any) -> Any:
    """Calls `task` after changing xarray for good, so only for the process of a trial.

    The newest xarray passes attributes on through `tg_mean(x) - 273.15` and `x * cos(x.lat)`, and
    so do its methods that change units. Here their results have those as `Inherited`.
    """
    methods = [*_CHANGE_UNITS.split(), "reduce"]
    operators = [f"__{side}{name}__" for name in _OPERATORS.split() for side in ("", "r", "i")]
    names: dict[Any, list[str]] = {}
    for name, module in sys.modules.copy().items():
        if name.startswith("xarray.") and name.endswith(_MODULES_OF_GROUPS):
            classes = (kind for kind in vars(module).values() if isinstance(kind, type))
            names |= {base: methods for kind in classes for base in kind.__mro__}
    bases = (base for kind in (xr.DataArray, xr.Dataset, xr.Variable) for base in kind.__mro__)
    names |= dict.fromkeys([xr, *bases], methods + operators)
    for holder, own_names in names.items():
        # Each is changed where it is defined, since a subclass would hide its other bases with it.
        for name, method in vars(holder).copy().items():
            is_of_xarray = inspect.isfunction(method) and str(method.__module__).startswith(
                "xarray."
            )
            if is_of_xarray and name in own_names:
                setattr(holder, name, _inheriting(method))
    return task(*arguments)


def _inheriting(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(*args: Any, **kwargs: Any) -> Any:
        result = method(*args, **kwargs)
        if method.__name__ == "reduce":
            func = args[1] if args[1:] else kwargs.get("func")
            if str(getattr(func, "__name__", "")).removeprefix("nan") in _KEEP_UNITS.split():
                return result
        each = result if isinstance(result, tuple) else [result]
        for own in each:
            as_inherited(own)
        return result

    return call
