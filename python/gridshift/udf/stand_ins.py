"""The values on which a function is tried, and the calls of a trial (journal 4400).

This module is pickled by value, so it must import nothing of Gridshift.
"""

from __future__ import annotations

import contextlib
import functools
import inspect
import re
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

Block = tuple[list[np.ndarray], dict[str, slice]]
"""The arguments and the region with which an adapter is called."""
Place = Mapping[str, int]
"""The index of one cell of a block, by dimension."""
Adapter = Callable[..., Sequence[Any]]
"""Calls a function on a block, and returns NumPy arrays or xarray objects."""

_USUAL_RANGES = {
    r"K|[Kk]elvin|deg_?K": (270, 305),
    r"(deg(rees?)?[_ ]?|°)?C(elsius)?|celsius": (-3, 32),
    r"kg ?(m-2 s-1|m\*\*-2 s\*\*-1|/m\^?2/s)|mm( s-1|/s)": (1e-6, 2e-4),
    r"mm( d(ay)?-1|/d(ay)?)?": (0.1, 20),
    r"Pa": (9e4, 1.02e5),
    r"hPa|mbar|millibars?": (900, 1020),
    r"kg( kg(\*\*)?-1|/kg)|1": (0.001, 0.02),
    r"m( s(\*\*)?-1|/s)": (1, 15),
}
"""By a pattern of their units, the range of ordinary values."""
_ANY_RANGE = (1, 100)
_KINDS: tuple[Callable[[np.ndarray, np.ndarray], np.ndarray], ...] = (
    lambda usual, _: usual,
    lambda _, fractions: fractions,
    lambda _, fractions: 250 + 60 * fractions,
    lambda usual, _: np.sort(usual, None).reshape(usual.shape),
    lambda usual, _: -np.sort(-usual, None).reshape(usual.shape),
    lambda _, fractions: fractions.round(),
    lambda usual, _: usual * np.nan,
)
"""The values to try in turn, from random ones in the usual range and random fractions."""
_TOLERANCE = 1e-4
"""A solver may go on until all cells of its block have converged, which changes late digits."""
_GAP_TOLERANCE = 0.1
"""With a NaN anywhere in a block, SciPy and `polyfit` use other algorithms for all of its cells."""
_ALONG_NEIGHBOURS = "bfill coarsen ffill interpolate_na roll rolling rolling_exp shift"
"""xarray's methods that may reach further along a dimension than the two cells of a trial."""


class Argument(NamedTuple):
    """One lazy array, with the plan's names of its dimensions."""

    dtype: str
    dims: Sequence[str]
    units: str = ""


class Sample(NamedTuple):
    """The lazy arrays of a call, and the length of each dimension in a trial."""

    arguments: Sequence[Argument]
    sizes: Mapping[str, int]
    cells: Mapping[str, int] = {}
    """The full lengths of the dimensions along which the function must treat each cell alone."""

    def block(self, kind: int, seed: int = 0) -> Block:
        """The first block, with values of one of `_KINDS`."""
        random, arrays = np.random.default_rng(seed), []
        for dtype, dims, units in self.arguments:
            fractions = random.random([n if dim in dims else 1 for dim, n in self.sizes.items()])
            known = (ends for text, ends in _USUAL_RANGES.items() if re.fullmatch(text, units))
            low, high = next(known, _ANY_RANGE)
            is_float = np.dtype(dtype).kind == "f"
            values = _KINDS[kind](low + (high - low) * fractions, fractions)
            if not is_float:
                values = fractions > 0.5 if dtype == "bool" else np.nan_to_num(values)
            arrays.append(np.asarray(values).astype(dtype))
        return arrays, {dim: slice(0, size) for dim, size in self.sizes.items()}

    def last_cell(self, kind: int) -> Block:
        """The last cell alone, with other values."""
        alone = self._replace(sizes={**self.sizes, **dict.fromkeys(self.cells, 1)})
        arrays, region = alone.block(kind, seed=1)
        return arrays, region | {dim: slice(size - 1, size) for dim, size in self.cells.items()}

    def with_cell(self, block: Block, place: Place, values: Sequence[Any]) -> Block:
        """A copy of `block` in which each array has one of `values` in the cell at `place`."""
        arrays = [array.copy() for array in block[0]]
        for cell, own in zip(self.cell(arrays, place), values, strict=True):
            cell[...] = own
        return arrays, block[1]

    def cell(self, arrays: Sequence[np.ndarray], place: Place) -> list[np.ndarray]:
        """A view of each of a block's `arrays`, at one `place`."""
        return [own[(*(place.get(dim, slice(None)) for dim in self.sizes), ...)] for own in arrays]

    def masked(self, block: Block, place: Place) -> Block:
        """A copy of `block` in which all floats are missing in the cell at `place`."""
        cells = zip(self.arguments, self.cell(block[0], place), strict=True)
        values = [
            np.nan if cell.dtype.kind == "f" and self.cells.keys() & argument.dims else cell
            for argument, cell in cells
        ]
        return self.with_cell(block, place, values)


class Outcome(NamedTuple):
    """What a trial has found. It is returned as a plain tuple, which any process can unpickle."""

    kind: int
    """The first kind of values that the function has accepted."""
    results: Sequence[Any]
    elsewhere: Sequence[Any] | None = None
    """The results for the last cell, unless the function has failed there."""
    is_random: bool = False
    mixes_cells: bool = False
    mixes_missing_cells: bool = False
    """Whether it mixes cells only where values are missing, as `dropna` does."""


def once(adapter: Adapter, sample: Sample) -> Outcome:
    """Calls `adapter` on each kind of values until it returns, or raises its first exception."""
    errors = []
    for kind in range(len(_KINDS)):
        try:
            return Outcome(kind, adapter(*sample.block(kind)))
        except Exception as error:
            errors.append(error)
    raise errors[0]


def twice(adapter: Adapter, sample: Sample) -> Outcome:
    """Also finds whether the function is random."""
    outcome = once(adapter, sample)
    return outcome._replace(is_random=_is_random(adapter, sample, outcome))


def on_other_cells(adapter: Adapter, sample: Sample) -> Outcome:
    """Also finds what depends on the values, and whether the function mixes the sample's cells."""
    reached = _watch_for_neighbours(sample.cells)
    outcome = once(adapter, sample)
    with contextlib.suppress(Exception):  # A fit may fail on any values. A job checks each block.
        outcome = outcome._replace(elsewhere=adapter(*sample.last_cell(outcome.kind)))
    if reached:
        return outcome._replace(mixes_cells=True)
    if any(sample.sizes[dim] > 1 for dim in sample.cells):
        with contextlib.suppress(Exception):
            mixed = _with_mixing(adapter, sample, outcome)
            if mixed is not outcome and not _is_random(adapter, sample, outcome):
                return mixed
    return outcome


def _watch_for_neighbours(dims: Collection[str]) -> list[str]:
    """A list that grows whenever a method in `_ALONG_NEIGHBOURS` is called along one of `dims`.

    It changes xarray for good, so it is only for the process of a trial.
    """
    import xarray as xr

    reached: list[str] = []

    def noting(method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def call(array: Any, /, *args: Any, **kwargs: Any) -> Any:
            windows = dict.fromkeys(kwargs.keys() - inspect.signature(method).parameters.keys())
            for given in (*args[:1], kwargs.get("dim"), kwargs.get("shifts"), windows):
                names = given if isinstance(given, Mapping) else [given]
                reached.extend(name for name in names if isinstance(name, str) and name in dims)
            return method(array, *args, **kwargs)

        return call

    for holder in (xr.DataArray, xr.Dataset):
        for name in _ALONG_NEIGHBOURS.split():
            setattr(holder, name, noting(getattr(holder, name)))
    return reached


def _with_mixing(adapter: Adapter, sample: Sample, outcome: Outcome) -> Outcome:
    """`outcome`, or a copy that says in which way a cell's result changes with its neighbours.

    The first block's last cell is put into another block, which is moved by one if there is room.
    All blocks have the same shape, since a sum's rounding depends on that.
    """
    moved = [dim for dim, size in sample.cells.items() if size > 2]
    last = dict.fromkeys(sample.cells, -1)
    shared = last | dict.fromkeys(moved, 0)
    opposite = {dim: -1 - index for dim, index in shared.items()}

    def block(seed: int) -> Block:
        arrays, region = sample.block(outcome.kind, seed)
        return arrays, region | dict.fromkeys(moved, slice(1, 3))

    def at(place: Place, results: Sequence[Any]) -> list[Any]:
        return [part.isel(place, missing_dims="ignore") for part in results]

    before, cell = at(last, outcome.results), sample.cell(sample.block(outcome.kind)[0], last)
    complete = sample.with_cell(block(2), shared, cell)
    masked = sample.masked(complete, opposite)
    masked_again = sample.with_cell(block(3), opposite, sample.cell(masked[0], opposite))
    if not are_close(before, at(shared, adapter(*complete)), _TOLERANCE):
        return outcome._replace(mixes_cells=True)
    results = adapter(*masked)
    is_mixed = not are_close(before, at(shared, results), _GAP_TOLERANCE)
    filled = at(opposite, results)
    if not is_mixed and any(np.nan_to_num(array).any() for array in _arrays_in(filled)):
        is_mixed = not are_close(filled, at(opposite, adapter(*masked_again)), _TOLERANCE)
    return outcome._replace(mixes_missing_cells=True) if is_mixed else outcome


def _is_random(adapter: Adapter, sample: Sample, outcome: Outcome) -> bool:
    return not are_close(outcome.results, adapter(*sample.block(outcome.kind)), 0)


def are_close(ours: Sequence[Any], theirs: Sequence[Any], tolerance: float) -> bool:
    """Whether two calls have returned the same numbers, within a relative `tolerance`."""
    arrays, others = [*_arrays_in(ours)], [*_arrays_in(theirs)]
    if [array.shape for array in arrays] != [array.shape for array in others]:
        return False
    for array, other in zip(arrays, others, strict=True):
        largest = np.abs(array[np.isfinite(array)]).max(initial=0)
        if not np.allclose(array, other, tolerance, tolerance * largest / 10, equal_nan=True):
            return False
    return True


def _arrays_in(results: Sequence[Any]) -> Iterator[np.ndarray]:
    for result in results:
        for array in result.data_vars.values() if hasattr(result, "data_vars") else [result]:
            if array.dtype.kind in "biufmM":
                yield np.asarray(array).astype(float)
