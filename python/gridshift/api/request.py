"""xarray's words, put into the engine's. Only what has no translation is refused here."""

from __future__ import annotations

import datetime
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np

from gridshift.api.periods import period
from gridshift.engine import flags
from gridshift.errors import RequestRefused

Selections: TypeAlias = tuple[tuple[str, Any], ...]
"""Dimensions and their indexers, in the order in which they were given."""


@dataclass(frozen=True)
class Nearest:
    """Stands for the label that is closest to this one."""

    label: Any


@dataclass(frozen=True)
class Grouping:
    """The dates along `dim`, reduced by "year", "month" or "day"."""

    dim: str
    period: str


@dataclass(frozen=True)
class Request:
    """What is asked of the engine. `sel`, `isel` and `drop` are as the user gave them."""

    source: str
    variables: tuple[str, ...]
    absent_chunks: str
    sel: Selections = ()
    isel: Selections = ()
    drop: tuple[str, ...] = ()
    chunks: Mapping[str, str] = field(default_factory=dict)
    reduce: tuple[str, ...] = ()
    by: Grouping | None = None
    over: tuple[str, ...] = ()
    method: str | None = None
    ddof: int | None = None
    min_count: int | str | None = None

    def options(self) -> list[str]:
        """The request on the command line."""
        return flags(
            {
                "var": self.variables,
                "sel": [f"{dim}={_run(labels, '..')}" for dim, labels in self.sel],
                "isel": [f"{dim}={_run(indices, ':')}" for dim, indices in self.isel],
                "chunks": ",".join(f"{dim}={rule}" for dim, rule in self.chunks.items()) or None,
                "reduce": self.reduce,
                "by": self.by and f"{self.by.dim}={self.by.period}",
                "over": ",".join(self.over) or None,
                "method": self.method,
                "ddof": self.ddof,
                "min_count": self.min_count,
                "absent_chunks": None if self.absent_chunks == "error" else self.absent_chunks,
            }
        )


def chunk_rule(chunk: Any) -> str:
    """One argument of `chunk`: a length, -1 or "all" for the whole dimension, or a period."""
    if isinstance(chunk, int | np.integer):
        return "all" if chunk == -1 else str(chunk)
    if isinstance(chunk, tuple | list | float):
        raise RequestRefused(
            f"cannot make chunks of {chunk!r}\n"
            '  Give one length, -1, or for time "year", "month" or "day".'
        )
    return "all" if chunk == "all" else period(chunk).name


def by_label(chosen: Mapping[str, Any], method: str | None) -> Selections:
    """The arguments of `sel`."""
    if method is None:
        return tuple((dim, _unbroken(dim, at)) for dim, at in chosen.items())
    if method != "nearest" or any(isinstance(at, slice) or np.ndim(at) for at in chosen.values()):
        raise RequestRefused(
            f"cannot select with method={method!r}\n"
            '  There is only "nearest", for one label of each dimension.'
        )
    return tuple((dim, Nearest(at)) for dim, at in chosen.items())


def by_position(chosen: Mapping[str, Any]) -> Selections:
    """The arguments of `isel`. A list of consecutive indices is a slice."""

    def as_slice(at: Any) -> Any:
        is_list = np.ndim(at) == 1 and len(at) > 1 and np.asarray(at).dtype.kind in "iu"
        if is_list and at[0] >= 0 and (np.diff(at) == 1).all():
            return slice(int(at[0]), int(at[-1]) + 1)
        return at

    return tuple((dim, _unbroken(dim, as_slice(at))) for dim, at in chosen.items())


def _unbroken(dim: str, at: Any) -> Any:
    """`at` as a slice, a label, or a list of one label. The engine selects nothing with gaps."""
    if isinstance(at, slice) and at.step in (None, 1):
        return at
    if not isinstance(at, slice) and np.shape(at) in ((), (1,)):
        return list(at) if np.ndim(at) else at
    raise RequestRefused(
        f"cannot select {dim}={at!r}\n"
        "  Select one value, or a slice without a step. Pick from the result in xarray,\n"
        "  or run one job for each value."
    )


def _run(indexer: Any, between: str) -> str:
    if isinstance(indexer, slice):
        return f"{_label(indexer.start)}{between}{_label(indexer.stop)}"
    if isinstance(indexer, Nearest):
        return f"nearest:{_label(indexer.label)}"
    return _label(indexer[0] if isinstance(indexer, list) else indexer)


def _label(label: Any) -> str:
    if label is None:
        return ""
    if not isinstance(label, str) and hasattr(label, "__array__"):
        label = np.asarray(label)[()]
    if isinstance(label, bytes):
        label = label.decode()
    if isinstance(label, str):
        return _text(label)
    if isinstance(label, np.floating):
        return repr(float(label))  # A float32 of 0.1 is not the float64 that prints as 0.1.
    return _instant(label) or str(label)


def _text(label: str) -> str:
    """`label`, unless the engine would read it as something else."""
    if not label or label != label.strip() or ".." in label or label.startswith("nearest:"):
        raise RequestRefused(f"cannot select the label {label!r}\n  Use isel.")
    return label


def _instant(label: Any) -> str | None:
    """A time, to the nanosecond: with fewer digits it would stand for a whole day or second."""
    if hasattr(label, "to_datetime64"):  # A Timestamp of pandas, which may have nanoseconds.
        label = label.to_datetime64()
    elif isinstance(label, datetime.date):
        label = np.datetime64(label)
    if isinstance(label, np.datetime64):
        return str(np.datetime_as_string(label, unit="ns"))
    if hasattr(label, "calendar"):  # A date of cftime.
        return f"{label.isoformat(timespec='microseconds')}000"
    return None
