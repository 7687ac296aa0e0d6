"""Tells left-out rows and columns from the uneven steps of a whole grid (journal 2505)."""

from __future__ import annotations

import numpy as np

_JUMP = 1.9
"""A step that is this many times its neighbour has room for another row."""
_MAX_STRETCH = 4.0
"""No stretched grid has a step that is this many times its neighbour."""
_TOLERANCE = 0.15
"""Steps that differ by this share count as equal."""


def holes(centres: np.ndarray) -> np.ndarray:
    """For each step between the ascending `centres`, whether it leaves out any."""
    steps = np.diff(centres)
    if len(steps) < 2:
        return np.zeros(len(steps), bool)
    return np.asarray(_after_shorter_steps(steps) | _after_shorter_steps(steps[::-1])[::-1])


def _after_shorter_steps(steps: np.ndarray) -> np.ndarray:
    """The holes that follow a shorter step, or follow such a hole and a lone row."""
    multiples = steps / steps.min()
    is_cut_from_regular = (abs(multiples - multiples.round()) < 0.02).all()
    found = np.zeros(len(steps), bool)
    for at in np.flatnonzero(steps[1:] > _JUMP * steps[:-1]) + 1:
        short, ahead = steps[at - 1], steps[at:]
        count = int(np.append(ahead > _JUMP * short, False).argmin())
        is_abrupt = (
            is_cut_from_regular
            or ahead[0] > _MAX_STRETCH * short
            or (at > 1 and _are_equal(steps[at - 2], short))
            or (len(ahead) > 1 and ahead[0] > _JUMP * ahead[1])
        )
        if is_abrupt and not _begin_coarser_part(ahead, short):
            found[at : at + count] = True
    return found


def _begin_coarser_part(steps: np.ndarray, short: float) -> bool:
    """Whether `steps` settle at a new length. The greater the jump, the longer that must last."""
    if len(steps) > 1 and _are_equal(steps[0], (short + steps[1]) / 2):
        steps = steps[1:]  # The step from the last small cell to the first large one.
    jump = round(steps[0] / short)
    needed = 3 if jump <= _MAX_STRETCH else min(jump, 8)
    return len(steps) >= needed and _are_equal(steps[:needed], steps[0])


def _are_equal(steps: np.ndarray | float, length: float) -> bool:
    return bool(np.allclose(steps, length, _TOLERANCE, 0))
