"""Tells the units that a function has stated from those that xarray has merely passed on.

Journals 3881 and 4022 have the reasons. This module is pickled by value, so it must import nothing
of Gridshift.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import importlib
import inspect
import itertools
import sys
from collections.abc import Callable, Collection
from typing import Any

import xarray as xr

QUANTITY = ("units", "units_metadata", "long_name", "standard_name")
DESCRIPTIONS = (*QUANTITY, "cell_methods")
_OPERATORS = "add and eq floordiv ge gt le lt matmul mod mul ne or pow sub truediv xor"
_CHANGE_UNITS = (
    "__array_ufunc__ all any apply_ufunc argmax argmin corr count cov cumprod cumulative_integrate "
    "curvefit differentiate dot full_like idxmax idxmin integrate isin isnull notnull ones_like "
    "polyfit polyval prod rank sum_of_squares sum_of_weights var zeros_like"
)
"""With `_OPERATORS`, xarray's methods and functions that may change units."""
_KEEP_UNITS = "cumsum first last max mean median min percentile quantile std sum"
"""The methods that keep units, whatever xarray and flox compute them with, and the functions with
which `reduce` does. Each of those has a twin such as `nanmax` too."""
_MODULES_OF_GROUPS = ("groupby", "resample", "rolling", "weighted")
_running: list[str] = []
"""The methods of `_KEEP_UNITS` that have been called, and have not returned."""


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
    _import_modules_of_groups()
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
            elif is_of_xarray and name in _KEEP_UNITS.split():
                setattr(holder, name, _keeping(method))
    _watch_new_values()
    _replace_imported_functions()
    return task(*arguments)


def _import_modules_of_groups() -> None:
    """xarray imports each with its first use, and has moved them between versions."""
    for package, name in itertools.product(("core", "computation"), _MODULES_OF_GROUPS):
        with contextlib.suppress(ModuleNotFoundError):
            importlib.import_module(f"xarray.{package}.{name}")


def _replace_imported_functions() -> None:
    """Gives the changed functions to code that has said `from xarray import apply_ufunc`."""
    changed = [vars(xr)[name] for name in _CHANGE_UNITS.split() if name in vars(xr)]
    by_original = {id(own.__wrapped__): own for own in changed}
    gc.unfreeze()  # A trial freezes what it has imported, and `get_referrers` skips frozen objects.
    referrers = gc.get_referrers(*(own.__wrapped__ for own in changed))
    gc.freeze()
    for names in referrers:
        module = names.get("__name__") if type(names) is dict else None
        if isinstance(module, str) and not module.startswith("xarray"):
            found = {name: by_original.get(id(own)) for name, own in names.items()}
            names.update({name: own for name, own in found.items() if own})


def _watch_new_values() -> None:
    """Has an array that is given other values, by any code but xarray's, lose its stated units."""
    array: Any = xr.DataArray
    copy, set_item = array.copy, array.__setitem__

    def note(holder: Any) -> Any:
        frame: Any = sys._getframe(2)
        frame = frame.f_back if frame.f_code.co_name == "__setattr__" else frame
        caller = str(frame.f_globals.get("__name__"))
        return holder if caller.startswith(("xarray.", "gridshift.")) else as_inherited(holder)

    def copied(own: Any, deep: bool = True, data: Any = None) -> Any:
        return copy(own, deep) if data is None else note(copy(own, deep, data))

    def assigned(own: Any, key: Any, value: Any) -> None:
        set_item(own, key, value)
        is_fill_value = getattr(value, "ndim", 0) == 0
        if not (isinstance(key, str) or is_fill_value):  # Text names a coordinate.
            note(own)

    def watched(held: Any) -> Any:
        return held.setter(lambda own, values: (held.fset(own, values), note(own)))

    array.copy, array.__setitem__ = copied, assigned
    array.data, array.values = watched(array.data), watched(array.values)


def _keeping(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(own: Any, *args: Any, **kwargs: Any) -> Any:
        if method.__name__ == "sum" and hasattr(own, "weights"):  # Those may be areas.
            return as_inherited(method(own, *args, **kwargs))
        _running.append(method.__name__)
        try:
            return method(own, *args, **kwargs)
        finally:
            _running.pop()

    return call


def _inheriting(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call(*args: Any, **kwargs: Any) -> Any:
        result = method(*args, **kwargs)
        if _running:
            return result
        if method.__name__ == "reduce":
            func = args[1] if args[1:] else kwargs.get("func")
            if str(getattr(func, "__name__", "")).removeprefix("nan") in _KEEP_UNITS.split():
                return result
        each = result if isinstance(result, tuple) else [result]
        for own in each:
            as_inherited(own)
        return result

    return call
