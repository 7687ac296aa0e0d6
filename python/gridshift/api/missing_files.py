"""Refuses new steps that would be made up where a file is missing (journals 3051 and 3081).

The planner knows the files, but not which elements a weight or a position joins. It refuses a count
over the steps on both sides of a gap, so the new steps in that gap are made to depend on one.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
import xarray as xr

from gridshift.api.expressions import call
from gridshift.api.operands import literal
from gridshift.api.take import Take
from gridshift.api.time_axis import as_numbers, refusal_for_times
from gridshift.api.variable import Aggregate, Variable, concatenated
from gridshift.errors import RequestRefused

if TYPE_CHECKING:
    from gridshift.api.reindex import Reindexing

_MAX_PARTS = 40
"""New steps that enter and leave gaps more often than this are refused at once."""


def are_numbers_or_dates(labels: xr.Variable) -> bool:
    """Whether there are distances between `labels`."""
    return labels.dtype.kind in "iufMm" or hasattr(labels.values.flat[0], "calendar")


def long_steps_around(points: xr.Variable, labels: xr.Variable) -> np.ndarray:
    """For each of `points`, the positions of the labels around it if another fits there, or -1."""
    pairs = np.full((points.size, 2), -1)
    if not points.size or not are_numbers_or_dates(labels):
        return pairs
    times, positions = np.unique(as_numbers(labels, labels.values[0]), return_index=True)
    at, steps = as_numbers(points, labels.values[0]).ravel(), np.diff(times)
    is_long = steps > 1.5 * steps.min() if len(steps) > 1 else np.ones(len(steps), bool)
    after = np.searchsorted(times, at)
    is_inside = np.r_[False, is_long, False][after] & ~np.isin(at, times)
    pairs[is_inside] = positions[after[is_inside, None] + np.array([-1, 0])]
    return pairs


def guards(
    array: Reindexing, dim: str, pairs: np.ndarray, new_dims: tuple[str, ...]
) -> dict[str, Variable]:
    """For the variables of `array`, masks that are true, and are refused where files are missing.

    Each element along `new_dims` is made from one of the `pairs` of positions along `dim`.
    Without such a gap there are no masks.
    """
    steps = np.unique(pairs[pairs[:, 0] >= 0], axis=0)
    found = list(itertools.islice(_gaps(array, dim, steps), _MAX_PARTS))
    if not found:
        return {}
    gap_of = np.full(len(pairs), -1)
    for number, (step, _) in enumerate(found):
        gap_of[(pairs == step).all(1)] = number
    parts = np.split(gap_of, np.flatnonzero(np.diff(gap_of)) + 1)
    if len(new_dims) != 1 or gap_of.min() >= 0 or len(parts) >= _MAX_PARTS:
        raise found[0][1]

    def part_of_mask(variable: Variable, gap: int, size: int) -> Variable:
        if gap < 0:
            return literal(xr.DataArray(np.ones(size, bool), dims=new_dims))
        count = _count(variable, dim, found[gap][0])
        return call("greater_equal", [count, 0]).expanded(new_dims[0], size)

    return {
        name: concatenated([part_of_mask(own, part[0], len(part)) for part in parts], new_dims[0])
        for name, own in array._variables.items()
        if dim in own.dims
    }


def check_has_no_gap(array: Any, dim: str) -> None:
    """Refuses `array` if files are missing along `dim`, whose dates are about to be lost."""
    how = Aggregate([{"name": "count"}], (dim,))
    counts = array._each(lambda own: own.aggregate(how) if dim in own.dims else own)
    if refusal := refusal_for_times(lambda: counts):
        raise refusal


def _gaps(
    array: Reindexing, dim: str, steps: np.ndarray
) -> Iterator[tuple[np.ndarray, RequestRefused]]:
    """Those of the `steps` in which files are missing. If all are refused, each half is tried."""
    if not len(steps):
        return
    counts = array._each(lambda own: _count(own, dim, steps) if dim in own.dims else own)
    refusal = refusal_for_times(lambda: counts)
    if refusal and len(steps) == 1:
        yield steps[0], refusal
    elif refusal:
        for half in np.array_split(steps, 2):
            yield from _gaps(array, dim, half)


def _count(variable: Variable, dim: str, steps: np.ndarray) -> Variable:
    ends = Take(dim, {dim: np.unique(steps)}).of(variable)
    return ends.aggregate(Aggregate([{"name": "count"}], ends.dims))
