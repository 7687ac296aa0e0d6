"""xarray's own methods that run on tiles, and the plain JSON in which a call of one is sent.

A call needs no grant, so a node trusts nothing in it (journal 4421). The engine is built with a
copy of this file, whose `load` accepts only the methods and the keywords of `METHODS`, with
numbers, text, dates and arrays of those. So this module must import nothing of Gridshift, and no
keyword here may take the name of code or of a file.
"""

import base64
import datetime
import functools
import importlib.metadata
import json
import math
import sys
import warnings
import zlib
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

Step = tuple[str, Mapping[str, Any]]
"""The name of a method, and its arguments by keyword."""


class Method(NamedTuple):
    """A method that works along some dimensions, and treats each cell of the others by itself."""

    along: str
    """The keyword that names those dimensions, or coordinates along them. None stands for all."""
    keywords: str
    """Its other keywords."""
    libraries: str = ""
    """Those beside xarray, NumPy and pandas that may decide its numbers."""
    keeps_units: bool = True
    spreads_nan: bool = False
    """Whether a NaN or an infinity in one cell may spoil the others that xarray gets with it."""


_ROLLING = "min_periods center keep_attrs"
_RESAMPLE = "closed label offset origin"
_OF_SCIPY = "bounds_error fill_value order k s ext bc_type extrapolate"
_OF_SPLINES = "bottleneck scipy"

METHODS = {
    "cumprod": Method("dim", "skipna keep_attrs", keeps_units=False),
    "cumsum": Method("dim", "skipna keep_attrs"),
    "cumulative_integrate": Method("coord", "datetime_unit", keeps_units=False),
    "differentiate": Method("coord", "edge_order datetime_unit", keeps_units=False),
    "interp": Method(
        "coords", "method assume_sorted kwargs method_non_numeric", "scipy", spreads_nan=True
    ),
    "interp_calendar": Method("dim", "target", "scipy"),
    "interpolate_na": Method(
        "dim", f"method limit use_coordinate max_gap keep_attrs {_OF_SCIPY}", _OF_SPLINES
    ),
    "pad": Method(
        "pad_width", "mode stat_length constant_values end_values reflect_type keep_attrs"
    ),
    "polyfit": Method("dim", "deg skipna rcond w full cov", keeps_units=False, spreads_nan=True),
    "prod": Method("dim", "skipna min_count keep_attrs", keeps_units=False),
    "rank": Method("dim", "pct keep_attrs", "bottleneck", keeps_units=False),
    "coarsen.prod": Method("dim", "boundary side keep_attrs", keeps_units=False),
    "resample.asfreq": Method("indexer", _RESAMPLE),
    "resample.backfill": Method("indexer", f"{_RESAMPLE} tolerance"),
    "resample.bfill": Method("indexer", f"{_RESAMPLE} tolerance"),
    "resample.ffill": Method("indexer", f"{_RESAMPLE} tolerance"),
    "resample.interpolate": Method(
        "indexer", f"{_RESAMPLE} kind {_OF_SCIPY}", "scipy", spreads_nan=True
    ),
    "resample.nearest": Method("indexer", f"{_RESAMPLE} tolerance"),
    "resample.pad": Method("indexer", f"{_RESAMPLE} tolerance"),
    "resample.prod": Method(
        "indexer", f"{_RESAMPLE} skipna min_count keep_attrs", keeps_units=False
    ),
    "rolling.argmax": Method("dim", _ROLLING, keeps_units=False),
    "rolling.argmin": Method("dim", _ROLLING, keeps_units=False),
    "rolling.prod": Method("dim", _ROLLING, keeps_units=False),
    "rolling_exp.mean": Method("window", "window_type keep_attrs", "numbagg"),
    "rolling_exp.std": Method("window", "window_type", "numbagg"),
    "rolling_exp.sum": Method("window", "window_type keep_attrs", "numbagg"),
    "rolling_exp.var": Method("window", "window_type", "numbagg", keeps_units=False),
    "weighted.quantile": Method("dim", "weights q skipna keep_attrs"),
}
"""By the names of the calls, of which each but the first is a method of what the last returns."""

ALWAYS_USED = ("xarray", "numpy", "pandas")
_ACCELERATORS = ("bottleneck", "flox", "numbagg")
_EPOCH = "microseconds since 1970-01-01"


def method_of(steps: Sequence[Step]) -> Method:
    """The entry of `steps` in the table. Raises unless it has them, with all their keywords."""
    name = ".".join(own for own, _ in steps)
    if (method := METHODS.get(name)) is None or name.count(".") != len(steps) - 1:
        raise ValueError(f"{name} is not among the methods of xarray that run on tiles")
    for _, arguments in steps:
        unknown = arguments.keys() - {method.along, *method.keywords.split()}
        if unknown := unknown or dict(arguments.get("kwargs") or {}).keys() - _OF_SCIPY.split():
            raise ValueError(f"{name} takes no {min(unknown)} here")
    return method


def libraries_of(method: Method) -> list[str]:
    """The libraries that `method` may use."""
    return [*ALWAYS_USED, *method.libraries.split()]


def versions(method: Method) -> dict[str, str]:
    """The version of each library that `method` may use, as far as this Python has it."""
    found = {}
    for name in libraries_of(method):
        try:
            found[name] = importlib.metadata.version(name)
        except importlib.metadata.PackageNotFoundError:
            continue
    return found


def called(value: Any, steps: Sequence[Step], libraries: Collection[str]) -> Any:
    """What `steps` make of `value`. xarray may use only these `libraries` to be faster."""
    options: dict[str, Any] = {f"use_{name}": name in libraries for name in _ACCELERATORS}
    setting = xr.set_options(**options)  # type: ignore[no-untyped-call]
    with setting, warnings.catch_warnings(action="ignore"):
        for name, arguments in steps:
            value = getattr(value, name)(**arguments)
    return value


def load(text: str) -> Callable[..., list[np.ndarray]]:
    """The adapter that makes the call in `text` on a block. A node's child calls this."""
    call = json.loads(text)
    steps = [(name, decoded(arguments)) for name, arguments in call["steps"]]
    found = versions(method_of(steps))
    for name, wanted in call["versions"].items():
        if found.get(name) != wanted:
            raise ImportError(
                f"the request was made with {name} {wanted}, and {sys.executable} on this node has "
                f"{found.get(name, 'none')}. Install the same version in both, or set "
                "GRIDSHIFT_PYTHON for the nodes to a Python that has it."
            )
    labels = xr.Coordinates(decoded(call["coordinates"]))
    bins = decoded(call["bins"])
    return functools.partial(_on_block, call=call, steps=steps, labels=labels, bins=bins)


def _on_block(
    arguments: Sequence[np.ndarray],
    region: Mapping[str, slice],
    *,
    call: Mapping[str, Any],
    steps: Sequence[Step],
    labels: xr.Coordinates,
    bins: Mapping[str, np.ndarray],
) -> list[np.ndarray]:
    """`call` has the `dims` of the argument, those that the method works `along`, and its
    `variable`, which is None for a DataArray. Each of its `outputs` has such a name too, and its
    new dimensions. They keep all dimensions but those in `over`.

    `bins` are the labels that a `resample` gave on the client, whose libraries may be others.
    """
    block = xr.Variable([*region], arguments[0])
    block = block.isel(dict.fromkeys(region.keys() - call["dims"], 0)).transpose(*call["dims"])
    kept, variable = [dim for dim in region if dim not in call["over"]], call["variable"]

    def results_of(values: xr.Variable) -> list[np.ndarray]:
        given = xr.Dataset({variable: values}, labels) if variable else xr.DataArray(values, labels)
        result = called(given, steps, call["versions"])
        if not all(np.array_equal(result[dim].values, own) for dim, own in bins.items()):
            raise ValueError(
                "the nodes' libraries resample to other dates than yours. Install theirs: "
                + " ".join(map("==".join, call["versions"].items()))
            )
        return [
            (result[name] if name else result).variable.set_dims([*new, *kept]).values
            for name, new in call["outputs"]
        ]

    if not method_of(steps).spreads_nan or np.isfinite(block.values).all():
        return results_of(block)
    # Otherwise a result would depend on which cells share a block.
    has_nan, has_infinity = (
        block.copy(data=test(block.values)).any(call["along"]) for test in (np.isnan, np.isinf)
    )
    kinds, merged = has_nan + 2 * has_infinity, None
    for kind in np.unique(kinds):
        is_own = kinds == kind
        results = results_of(block.where(is_own, 0))  # type: ignore[no-untyped-call]
        pairs = zip(results, merged or results, strict=True)
        merged = [np.where(is_own.set_dims(kept), own, earlier) for own, earlier in pairs]
    return merged or []


def encoded(value: Any) -> Any:
    """`value` as JSON can hold it. Raises TypeError unless it is plain data."""
    if value is None or type(value) in (bool, int, float, str):
        return value
    if type(value) in (list, tuple):
        return {type(value).__name__: [*map(encoded, value)]}
    if isinstance(value, Mapping) and all(isinstance(key, str) for key in value):
        return {"dict": {key: encoded(item) for key, item in value.items()}}
    if isinstance(value, xr.DataArray):
        labels = encoded(dict(value.coords.variables))
        return {"labelled": [encoded(value.variable), labels]}
    if isinstance(value, xr.Variable):
        return {"variable": [value.dims, encoded(value.values)]}
    if isinstance(value, pd.Index) and getattr(value, "tz", None) is None:
        return {"index": encoded(np.asarray(value))}
    if isinstance(value, datetime.timedelta):
        value = pd.Timedelta(value).to_timedelta64()
    elif isinstance(value, datetime.datetime) and value.tzinfo is None:
        value = pd.Timestamp(value).to_datetime64()
    elif not (isinstance(value, np.ndarray | np.generic | range) or _is_date(value)):
        raise TypeError(f"a {type(value).__name__} is no number, text, date or array")
    return _encoded_array(np.asarray(value))


def _is_date(value: Any) -> bool:
    return type(value).__module__.startswith("cftime")


def _encoded_array(array: np.ndarray) -> dict[str, Any]:
    if array.dtype.kind in "OT" and all(isinstance(item, str) for item in array.flat):
        array = np.array(array.tolist(), str)
    elif array.dtype.kind == "O" and all(map(_is_date, array.flat)):
        import cftime

        calendar = array.flat[0].calendar, array.flat[0].has_year_zero
        return {"dates": [encoded(cftime.date2num(array, _EPOCH, *calendar)), *calendar]}
    if array.dtype.kind not in "biufmMU":
        raise TypeError(f"an array of {array.dtype} holds no numbers, text or dates")
    # The differences of labels compress to almost nothing.
    words = np.frombuffer(array.tobytes(), f"<u{math.gcd(array.itemsize, 8)}")
    steps = np.diff(words, prepend=words.dtype.type(0))
    data = base64.b64encode(zlib.compress(steps.tobytes())).decode()
    return {"array": [array.dtype.str, array.shape, data]}


def decoded(plain: Any) -> Any:
    """The value that was `encoded`."""
    match plain:
        case None | bool() | int() | float() | str():
            return plain
        case {"list": items}:
            return [*map(decoded, items)]
        case {"tuple": items}:
            return tuple(map(decoded, items))
        case {"dict": items}:
            return {key: decoded(item) for key, item in items.items()}
        case {"labelled": [variable, labels]}:
            return xr.DataArray(decoded(variable), decoded(labels))
        case {"variable": [dims, values]}:
            return xr.Variable(dims, decoded(values))
        case {"index": values}:
            return xr.Variable("index", decoded(values)).to_index().rename(None)
        case {"dates": [numbers, str(calendar), has_year_zero]}:
            import cftime

            return cftime.num2date(decoded(numbers), _EPOCH, calendar, has_year_zero=has_year_zero)
        case {"array": [str(dtype), shape, str(data)]} if np.dtype(dtype).kind in "biufmMU":
            word = f"<u{math.gcd(np.dtype(dtype).itemsize, 8)}"
            steps = np.frombuffer(zlib.decompress(base64.b64decode(data)), word)
            return np.cumsum(steps, dtype=word).view(dtype).reshape(shape)[()]
    raise ValueError("an argument is no number, text, date or array")
