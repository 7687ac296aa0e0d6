"""Tells whether a function gives other numbers in a new process than in this one (journal 932).

That shows a setting which no inspection finds. This Python's side runs in a fork, so that neither a
crash nor a side effect reaches the session. A comparison that fails, or that varies, shows nothing.
"""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import warnings
from collections.abc import Collection
from tempfile import TemporaryFile

import numpy as np

from gridshift.udf import settings, trial
from gridshift.udf.trial import Observed, Sample

_KNOWN_PACKAGES = "cftime h5py netCDF4 numpy pandas scipy sklearn xarray xclim zarr"
"""`settings` finds what users set in these, so their functions are spared the comparison."""
_TIMEOUT_S = 120
_REPEATS = 8
_FORK_SPARE_S = 10
"""A fork gets this and five times a new process's time. It may wait for a thread that it lacks."""


def may_hide_settings(packages: Collection[str]) -> list[str]:
    """Those of these `packages` that are loaded, and that Gridshift knows nothing about."""
    known = f"{_KNOWN_PACKAGES} {settings.LEFT_OUT_PACKAGES}".split()
    return sorted(name for name in packages if name in sys.modules and name not in known)


def differs(pickled: str, sample: Sample) -> bool:
    """Whether the adapter always gives one result here, and always another in a new process."""
    began = time.monotonic()
    try:
        new = [trial.observe_in_new_process(pickled, sample, 1, _TIMEOUT_S)]
        limit_s = _FORK_SPARE_S + 5 * (time.monotonic() - began)
        here = [_observe_in_fork(pickled, sample, 1, limit_s)]
        # Random numbers, the time, and the number of threads each make one of the sides vary.
        for is_as_on_a_node in (False, True):
            if not _disagree(here, new):
                return False
            here.append(_observe_in_fork(pickled, sample, _REPEATS, _REPEATS * limit_s))
            repeated = (pickled, sample, _REPEATS, _REPEATS * limit_s, is_as_on_a_node)
            new.append(trial.observe_in_new_process(*repeated))
    except (OSError, ValueError, subprocess.SubprocessError):
        return False
    return _disagree(here, new)


def agrees(pickled: str, sample: Sample) -> bool:
    """Whether the adapter is shown to give the same results here and in a new process."""
    try:
        new = trial.observe_in_new_process(pickled, sample, 1, _TIMEOUT_S)
        here = _observe_in_fork(pickled, sample, 1, _TIMEOUT_S)
    except (OSError, ValueError, subprocess.SubprocessError):
        return False
    return all(
        ours is None or _are_equal(ours, theirs)
        for (ours,), (theirs,) in zip(here, new, strict=True)
    )


def _disagree(here: list[Observed], new: list[Observed]) -> bool:
    """Whether for some arguments all calls `here` have one result, and all `new` ones another."""
    for number in range(len(here[0])):
        sides = [[call for own in side for call in own[number]] for side in (here, new)]
        is_steady = all(_are_equal(call, calls[0]) for calls in sides for call in calls)
        if is_steady and not _are_equal(sides[0][0], sides[1][0]):
            return True
    return False


def _are_equal(first: list[float] | None, second: list[float] | None) -> bool:
    if first is None or second is None or len(first) != len(second):
        return False
    return bool(np.allclose(first, second, rtol=1e-9, atol=0, equal_nan=True))


def _observe_in_fork(pickled: str, sample: Sample, repeats: int, limit_s: float) -> Observed:
    """Raises `ValueError` if the fork crashes, or takes longer than `limit_s`."""
    with TemporaryFile("w+") as exchange, warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Python warns of a fork beside threads.
        if not (child := os.fork()):
            try:
                _detach(limit_s)
                own_id, observed = os.getpid(), trial.observe(pickled, sample, repeats)
                if os.getpid() == own_id:  # A process that the function has forked may return too.
                    json.dump(observed, exchange)
                    exchange.flush()
            finally:
                os._exit(0)
        try:
            os.waitpid(child, 0)
        finally:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(child, signal.SIGKILL)
        exchange.seek(0)
        result: Observed = json.load(exchange)
    return result


def _detach(limit_s: float) -> None:
    """Gives a fork a process group of its own, no terminal, and an end after `limit_s`."""
    os.setpgid(0, 0)
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.setitimer(signal.ITIMER_REAL, limit_s)
    sys.stdout = sys.stderr = open(os.devnull, "w+")  # noqa: SIM115
    for descriptor in range(3):
        os.dup2(sys.stdout.fileno(), descriptor)
    trial.forbid_core_files()
