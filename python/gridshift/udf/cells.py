"""Checks on a job's real blocks that a reduction treats each cell by itself (journal 2657).

It is pickled by value, so it must import nothing of Gridshift.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np

_CHECKED_SHARE = 8
"""One call in so many is checked, and of a large block this fraction."""
_MAX_WHOLE_ELEMENTS = 1 << 17
_TOLERANCE = 1e-3
"""A solver may go on until all cells have converged, which changes the last digits of each."""
_REPEATS = 16


def checked(
    arguments: Sequence[np.ndarray],
    region: Mapping[str, slice],
    *,
    adapter: Callable[..., list[np.ndarray]],
    over: Collection[str],
    calls: list[int],
) -> list[np.ndarray]:
    """Calls `adapter`, and now and then checks it first.

    `calls` holds this process's counts of the blocks without gaps, with gaps, and with an empty
    cell. A function may use other cells only to fill those, so each kind is checked by itself.
    """
    (values,), kept = arguments, [at for at, dim in enumerate(region) if dim not in over]
    axis = max(kept, key=values.shape.__getitem__)
    if values.shape[axis] > 1:
        gaps = np.isnan(values).sum(tuple({*range(values.ndim)} - {*kept}), keepdims=True)
        kind = int(gaps.any()) + int(gaps.max() == values.size // gaps.size)
        if not calls[kind] % _CHECKED_SHARE:
            dim, length = list(region)[axis], values.shape[axis]
            if values.size > _MAX_WHOLE_ELEMENTS:
                length = max(2, length // _CHECKED_SHARE)
            emptiest = int(np.unravel_index(gaps.argmax(), gaps.shape)[axis])
            at = min(emptiest, values.shape[axis] - length)
            part = {**region, dim: slice(region[dim].start + at, region[dim].start + at + length)}
            taken = values.take(range(at, at + length), axis)
            _check(lambda own: adapter([own], part)[0], taken, kept)
        calls[kind] += 1
    return adapter(arguments, region)


def _check(reduce: Callable[..., np.ndarray], values: np.ndarray, kept: Sequence[int]) -> None:
    """Raises if half of the cells steadily get other results once all others are like one.

    The shape stays, so that NumPy rounds alike.
    """

    def of(own: np.ndarray) -> np.ndarray:
        return np.array(reduce(own.copy())).ravel()

    shape = [values.shape[axis] for axis in kept]
    halves = np.array_split(np.random.default_rng(0).permutation(int(np.prod(shape))), 2)
    before = of(values)
    for same, replaced in (halves, halves[::-1]) if before.dtype.kind in "biuf" else ():
        cells = np.moveaxis(changed := values.copy(), kept, range(len(kept)))
        cells[np.unravel_index(replaced, shape)] = cells[np.unravel_index(same[0], shape)]
        after, numbers = of(changed), before[same].astype(float)
        scale = np.median(abs(numbers[np.isfinite(numbers)])) if np.isfinite(numbers).any() else 0
        if np.allclose(after[same], numbers, _TOLERANCE, _TOLERANCE * scale, equal_nan=True):
            continue
        repeats = ((values, before), (changed, after)) * _REPEATS
        if all(np.array_equal(of(own), result, equal_nan=True) for own, result in repeats):
            raise ValueError(
                "its result for a cell depends on the values of other cells, of which reduce may "
                "give it any part. Use apply_ufunc or map_blocks, which give it whole arrays."
            )
        return  # It is random.
