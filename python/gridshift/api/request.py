"""What the calls on a Dataset have asked for so far, and the checks of their arguments.

Only what a logical plan cannot express is refused here. The engine checks the rest.
"""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np

from gridshift.api.periods import period
from gridshift.errors import RequestRefused

Selections: TypeAlias = tuple[tuple[str, Any], ...]
"""Dimensions and their indexers, in the order in which they were given."""


@dataclass(frozen=True)
class Nearest:
    """An indexer that selects the label closest to `label`."""

    label: Any


@dataclass(frozen=True)
class Grouping:
    """The dates along `dim`, reduced by "year", "month" or "day"."""

    dim: str
    period: str


@dataclass(frozen=True)
class Request:
    """The state of a lazy computation. `sel`, `isel` and `drop` are as the user gave them."""

    source: str
    variables: tuple[str, ...]
    absent_chunks: str
    sel: Selections = ()
    isel: Selections = ()
    drop: tuple[str, ...] = ()
    chunks: Mapping[str, int | str] = field(default_factory=dict)
    reduce: tuple[str, ...] = ()
    by: Grouping | None = None
    over: tuple[str, ...] = ()
    method: str | None = None
    ddof: int | None = None
    min_count: int | str | None = None


def chunk_rule(chunk: Any) -> int | str:
    """One argument of `chunk`: a length, -1 or "all" for the whole dimension, or a period."""
    if isinstance(chunk, int | np.integer):
        return "all" if chunk == -1 else int(chunk)
    if isinstance(chunk, tuple | list | float):
        raise RequestRefused(
            f"cannot make chunks of {chunk!r}\n"
            '  Give one length, -1, or for time "year", "month" or "day".'
        )
    return "all" if chunk == "all" else period(chunk).name


def by_label(chosen: Mapping[str, Any], method: str | None) -> Selections:
    """Checks the arguments of `sel`, and returns them as selections."""
    if method is None:
        return tuple((dim, _contiguous(dim, at)) for dim, at in chosen.items())
    if method != "nearest" or any(isinstance(at, slice) or np.ndim(at) for at in chosen.values()):
        raise RequestRefused(
            f"cannot select with method={method!r}\n"
            '  There is only "nearest", for one label of each dimension.'
        )
    return tuple((dim, Nearest(at)) for dim, at in chosen.items())


def by_position(chosen: Mapping[str, Any]) -> Selections:
    """Checks the arguments of `isel`. A list of consecutive indices becomes a slice."""

    def as_slice(at: Any) -> Any:
        is_list = np.ndim(at) == 1 and len(at) > 1 and np.asarray(at).dtype.kind in "iu"
        if is_list and at[0] >= 0 and (np.diff(at) == 1).all():
            return slice(int(at[0]), int(at[-1]) + 1)
        return at

    return tuple((dim, _contiguous(dim, as_slice(at))) for dim, at in chosen.items())


def _contiguous(dim: str, at: Any) -> Any:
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
