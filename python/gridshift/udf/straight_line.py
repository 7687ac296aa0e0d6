"""Finds the factor and the offset of a function that may convert units (journal 3442)."""

from __future__ import annotations

import functools
import math
import subprocess
from collections.abc import Mapping
from typing import Any

import numpy as np

from gridshift.udf import trial
from gridshift.udf.preparation import INHERITED_VARIABLES

_LEVELS = (280, 300, 320)
"""Evenly spaced, and plausible as kelvins."""
_TOLERANCE = 1e-4
_TIMEOUT_S = 60


class TriedCode(dict[str, Any]):
    """The plan's `code` for a function that has been tried on the `sample`, and so may be again."""

    def __init__(self, planned: Mapping[str, Any], sample: trial.Sample) -> None:
        super().__init__(planned)
        self._sample = sample

    @functools.cached_property
    def straight_line(self) -> tuple[float, float] | None:
        return _straight_line(self["pickle"], self._sample)


def _straight_line(pickled: str, sample: trial.Sample) -> tuple[float, float] | None:
    """The factor and the offset by which an adapter's result follows a uniform first argument,
    while its others are 0. None if it does anything else, or fails."""
    (first, *others), region = sample.random_block(0, 0)
    if first.dtype.itemsize == 1:
        return None
    blocks = [([np.full_like(first, level), *others], region) for level in _LEVELS]
    try:
        request = pickled, blocks, (), (), 1
        observed = trial.in_new_process("observe", request, _TIMEOUT_S, INHERITED_VARIABLES)
    except (OSError, subprocess.SubprocessError):
        return None
    low, middle, high = (_level(observed.get(at, [None])[0]) for at in range(len(_LEVELS)))
    if low == high or not math.isclose(middle - low, high - middle, rel_tol=100 * _TOLERANCE):
        return None
    factor = (high - low) / (_LEVELS[-1] - _LEVELS[0])
    return factor, low - factor * _LEVELS[0]


def _level(values: np.ndarray | None) -> float:
    """The one value that all of `values` have, but for gaps. Otherwise NaN."""
    if values is None or not (values := values[np.isfinite(values)]).size:
        return math.nan
    return float(values[0]) if np.allclose(values, values[0], _TOLERANCE, 0) else math.nan
