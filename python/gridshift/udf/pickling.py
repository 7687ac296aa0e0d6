"""Turns a function into the text that a plan holds."""

from __future__ import annotations

import base64
import io
import marshal
import pickle
import sys
import zlib
from types import CodeType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

from gridshift.errors import RequestRefused
from gridshift.udf.fingerprint import Fingerprint

_MAX_PICKLE_CHARS = 900_000
"""The engine reads plans of up to 1 MiB."""
_MIN_DELTA_ENCODED_DATES = 1000


class Pickled(NamedTuple):
    fingerprint: str
    text: str


def dumps(adapter: Any, name: str) -> Pickled:
    """The pickle of `adapter`, which holds the function `name`, with all that is not installed."""
    by_value = []
    try:
        fingerprint = Fingerprint(adapter)
        registered = cloudpickle.list_registry_pickle_by_value()
        by_value = [own for own in fingerprint.own_modules if own.__name__ not in registered]
        for module in by_value:
            cloudpickle.register_pickle_by_value(module)
        _Pickler(inner := io.BytesIO()).dump(adapter)
    except (TypeError, pickle.PicklingError, RecursionError) as error:
        raise RequestRefused(
            f"the function {name} cannot be sent to the nodes: {error}\n"
            "  Create such objects inside the function."
        ) from error
    finally:
        for module in by_value:
            cloudpickle.unregister_pickle_by_value(module)
    outer = pickle.dumps((sys.version_info[:2], fingerprint.source_lines, inner.getvalue()))
    text = base64.b64encode(zlib.compress(outer)).decode()
    if len(text) > _MAX_PICKLE_CHARS:
        raise RequestRefused(
            f"the function {name}, with its arguments and coordinates, takes {len(text):,} bytes, "
            f"and may take {_MAX_PICKLE_CHARS:,}\n"
            "  Pass large arrays as lazy arguments, or read them inside the function."
        )
    return Pickled(fingerprint.hex, text)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, CodeType):  # cloudpickle would drop the file's name from tracebacks.
            return marshal.loads, (marshal.dumps(value),)
        # Dates are written as differences, so that 45 years of hours compress to a few kilobytes.
        is_dates = type(value) is np.ndarray and value.dtype.kind == "M" and value.ndim == 1
        if not is_dates or value.size < _MIN_DELTA_ENCODED_DATES:
            return super().reducer_override(value)
        steps = np.diff(value.astype("i8"), prepend=0)
        return np.ndarray.astype, (_Call(np.cumsum, steps), value.dtype)


class _Call:
    """Unpickles as what `function` returns for `argument`."""

    def __init__(self, function: Any, argument: Any) -> None:
        self._reduced = function, (argument,)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced
