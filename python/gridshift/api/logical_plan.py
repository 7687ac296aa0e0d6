"""Builds the logical plan that the engine runs. docs/reference.md describes its JSON format."""

from __future__ import annotations

import datetime
import json
from typing import Any, TypeAlias

import numpy as np

from gridshift.api.registry import parse_call, reductions
from gridshift.api.request import Nearest, Request
from gridshift.errors import RequestRefused

VERSION = 2
"""The version of the format that this module writes."""

Operator: TypeAlias = dict[str, Any]


def to_json(request: Request, *, layout: str | None = None, codec: str | None = None) -> str:
    """The plan that computes `request` and writes its result."""
    chain = operators(request)
    write = _operator("write", outputs=[{"input": len(chain) - 1}], layout=layout, codec=codec)
    return json.dumps({"version": VERSION, "operators": [*chain, write]}, default=_plain_value)


def operators(request: Request) -> list[Operator]:
    """A scan, and then the operators of `request`, each of which reads the one before it."""
    steps = [_operator("select", dim=dim, by=_by_label(at)) for dim, at in request.sel]
    steps += [_operator("select", dim=dim, by=_by_index(dim, at)) for dim, at in request.isel]
    if request.chunks:
        steps.append(_operator("rechunk", chunks=dict(request.chunks)))
    scan = _operator("scan", variables=request.variables, absent_chunks=request.absent_chunks)
    chain = [scan, *(step | {"input": before} for before, step in enumerate(steps))]
    if request.reduce:
        chain.append(_aggregate(request) | {"inputs": [len(chain) - 1]})
    return chain


def _operator(op: str, **fields: Any) -> Operator:
    """An operator without the fields that are None, for which the engine has defaults."""
    return {"op": op} | {name: value for name, value in fields.items() if value is not None}


def _aggregate(request: Request) -> Operator:
    functions = [_function(spelled) for spelled in request.reduce]
    for key, value in {"method": request.method, "ddof": request.ddof}.items():
        specs = {name for name, spec in reductions().items() if key in spec.parameters}
        takers = [function for function in functions if function["name"] in specs]
        if key == "ddof" and value and not takers:
            raise RequestRefused("ddof: there is no variance to apply it to")
        for function in takers if value else ():
            function["parameters"].setdefault(key, value)
    return _operator(
        "aggregate",
        grouping=request.by and {"dim": request.by.dim, "period": request.by.period},
        over=request.over or None,
        functions=functions,
        min_count=request.min_count,
    )


def _function(spelled: str) -> dict[str, Any]:
    name, parameters = parse_call(spelled)
    return {"name": name, "parameters": parameters}


def _by_label(at: Any) -> dict[str, Any]:
    if isinstance(at, slice):
        return {"between": [None if end is None else _label(end) for end in (at.start, at.stop)]}
    if isinstance(at, Nearest):
        return {"nearest": _label(at.label)}
    return {"label": _label(at[0] if isinstance(at, list) else at)}


def _by_index(dim: str, at: Any) -> dict[str, Any]:
    def index(value: Any) -> int:
        if np.asarray(value).dtype.kind not in "iu":
            raise RequestRefused(
                f"cannot select {dim}={at!r} with isel\n  Give integers, or use sel."
            )
        return int(value)

    if isinstance(at, slice):
        return {"indices": [None if end is None else index(end) for end in (at.start, at.stop)]}
    start = index(at[0] if isinstance(at, list) else at)
    return {"indices": [start, None if start == -1 else start + 1]}


def _label(label: Any) -> str:
    """`label` as text, which the engine reads by the type of the coordinate."""
    if not isinstance(label, str) and hasattr(label, "__array__"):
        label = np.asarray(label)[()]
    if isinstance(label, bytes):
        return label.decode()
    if isinstance(label, np.floating):
        return repr(float(label))  # A float32 of 0.1 is not the float64 that prints as 0.1.
    return _instant(label) or str(label)


def _instant(label: Any) -> str | None:
    """A time as text, to the nanosecond: fewer digits would select a whole day or second."""
    if hasattr(label, "to_datetime64"):  # A Timestamp of pandas, which may have nanoseconds.
        label = label.to_datetime64()
    elif isinstance(label, datetime.date):
        label = np.datetime64(label)
    if isinstance(label, np.datetime64):
        return str(np.datetime_as_string(label, unit="ns"))
    if hasattr(label, "calendar"):  # A date of cftime.
        return f"{label.isoformat(timespec='microseconds')}000"
    return None


def _plain_value(value: Any) -> Any:
    """Lets `json` write NumPy's scalars, as in `ddof=np.int64(1)`."""
    if not isinstance(value, np.number):
        raise RequestRefused(f"{value!r} is neither a number nor text")
    return value.item()
