"""Tells left-out rows and columns from the uneven steps of a whole grid (journal 2505)."""

from __future__ import annotations

import numpy as np

_JUMP = 1.9
"""A step that is this many times its neighbour has room for another row."""
_MAX_STRETCH = 4.0
"""No stretched grid has a step that is this many times its neighbour."""
_MAX_TELESCOPE = 2.5
"""A grid that coarsens in stages has no step that is this many times the one before."""
_MAX_GRADUAL = 1.3
"""The steps of a smoothly stretched grid change by less than this factor."""
_SURE_PART = 8
"""So many even steps are a grid of that step, whatever lies beside them."""
_TOLERANCE = 0.15
"""Steps that differ by this share count as equal."""


def holes(centres: np.ndarray, has_lone_rows: bool = False) -> np.ndarray:
    """For each step between the ascending `centres`, whether it leaves out any.

    Evenly spaced lone rows have the labels of a coarser part, which only the user can tell apart.
    """
    steps = np.diff(centres)
    if len(steps) < 2:
        return np.zeros(len(steps), bool)
    forwards, backwards = (_after_shorter_steps(own, has_lone_rows) for own in (steps, steps[::-1]))
    return np.asarray(forwards | backwards[::-1])


def _after_shorter_steps(steps: np.ndarray, has_lone_rows: bool) -> np.ndarray:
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
        if has_lone_rows and count < _SURE_PART and _may_begin_lone_rows(steps, int(at)):
            found[at : at + count] = True
        elif is_abrupt and not _begin_coarser_part(ahead, short):
            uneven = _steps_before_smooth_part(ahead[:count], short)
            growth = ahead[: uneven + 1] / steps[at - 1 : at + uneven][: len(ahead)]
            is_telescoped = uneven < count and ((growth > 0.9) & (growth < _MAX_TELESCOPE)).all()
            are_lone = has_lone_rows and count - uneven < _SURE_PART
            if has_lone_rows and _alternate(ahead[uneven:count]):
                is_telescoped, are_lone = False, True
            found[at : at + (0 if is_telescoped else count if are_lone else uneven)] = True
    return found


def _alternate(steps: np.ndarray) -> bool:
    """Whether the first `steps` get both longer and shorter, as those of no stretched grid do."""
    growth = np.diff(np.log(steps[:_SURE_PART]))
    return bool(min(growth.max(initial=0), -growth.min(initial=0)) > np.log1p(_TOLERANCE))


def _may_begin_lone_rows(steps: np.ndarray, at: int) -> bool:
    """Whether the step `at` and the next each have room for two or more of the rows before them.

    One short step at an end, or among equal ones, is only the remainder of a stride.
    """
    rows = steps[at] / steps[at - 1]
    is_remainder = at == 1 or _are_equal(steps[at - 2], steps[at])
    is_multiple = round(rows) >= 3 and abs(rows - round(rows)) < 0.1
    return is_multiple and not is_remainder and _are_equal(steps[at : at + 2], steps[at])


def _begin_coarser_part(steps: np.ndarray, short: float) -> bool:
    """Whether `steps` settle at a new length at once."""
    if len(steps) > 1 and _are_equal(steps[0], (short + steps[1]) / 2):
        steps = steps[1:]  # The step from the last small cell to the first large one.
    needed = _length_of_part(steps[0], short)
    return len(steps) >= needed and _are_equal(steps[:needed], steps[0])


def _steps_before_smooth_part(steps: np.ndarray, short: float) -> int:
    """How many of `steps` pass until they last, and change only gradually."""
    is_gradual = abs(np.diff(np.log(steps))) < np.log(_MAX_GRADUAL)
    for at, step in enumerate(steps):
        needed = _length_of_part(step, short)
        if at + needed <= len(steps) and is_gradual[at : at + needed - 1].all():
            return at
    return len(steps)


def _length_of_part(step: float, short: float) -> int:
    """The greater the jump from `short` to `step`, the longer a coarser part must last."""
    jump = round(step / short)
    return 3 if jump <= _MAX_STRETCH else min(jump, _SURE_PART)


def _are_equal(steps: np.ndarray | float, length: float) -> bool:
    return bool(np.allclose(steps, length, _TOLERANCE, 0))
