"""Tells whether a function behaves otherwise in a fresh process than in this one (journal 1101).

Nodes import packages afresh, so a setting that was made here is lost unless `setup=` makes it.
This Python's side runs in a fork, so that neither a crash nor a side effect reaches the session.
What fails or varies on either side shows nothing.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import pickle
import signal
import subprocess
import sys
import time
import warnings
from collections.abc import Iterator, Mapping, Sequence
from tempfile import TemporaryFile
from typing import Any

from gridshift.udf import trial
from gridshift.udf.edits import editable_places
from gridshift.udf.pickling import Pickled
from gridshift.udf.preparation import INHERITED_VARIABLES
from gridshift.udf.trial import Block, Observed, Sample

_RANGES = ((1, 100, 0), (230, 320, 0), (-2, 2, 0), (0, 30, 0.2))
"""The least and the greatest value of each random block, and the share of its gaps."""
_PARTS = 8
_TIMEOUT_S = 120
_REPEATS = 8
_FURTHER_HASH_SEEDS = range(4, 17)
"""With the first three seeds, these leave one set of two strings in 30,000 always in one order."""
_FORK_SPARE_S = 10
"""A fork gets this and five times a new process's time. It may wait for a thread that it lacks."""


def blocks(sample: Sample, real: Block | None) -> list[Block]:
    """Random blocks, and the `real` input of the job, in parts and whole."""
    random = [sample.random_block(*values) for values in _RANGES]
    return [*random, *_parts(real, sample.extents), real] if real else random


def differences(pickled: Pickled, blocks: Sequence[Block]) -> list[int | str]:
    """The blocks, and the packages' globals, that are always one way here and another on a node."""
    places = editable_places(pickled.required_packages)
    seeds = _FURTHER_HASH_SEEDS if pickled.unfamiliar_packages else ()
    # If the function crashes or hangs, the globals can still be compared.
    for called_on in (blocks, []) if blocks else ([],):
        with contextlib.suppress(OSError, EOFError, pickle.PickleError, subprocess.SubprocessError):
            return _compare((pickled.text, called_on, pickled.compared_packages, places), seeds)
    return []


def _compare(request: Sequence[Any], further_hash_seeds: Sequence[int]) -> list[int | str]:
    observe = functools.partial(trial.in_new_process, "observe", inherited=INHERITED_VARIABLES)
    began = time.monotonic()
    new = [observe((*request, 1), _TIMEOUT_S)]
    limit_s = _FORK_SPARE_S + 5 * (time.monotonic() - began)
    here = [_observe_in_fork((*request, 1), limit_s)]
    # Random numbers, the time, and the number of threads each make one of the sides vary.
    for hash_seed, has_threads in ((2, True), (3, False)):
        if not _disagreements(here, new):
            return []
        repeated = (*request, _REPEATS), _REPEATS * limit_s
        here.append(_observe_in_fork(*repeated))
        new.append(observe(*repeated, has_threads=has_threads, hash_seed=hash_seed))
    # So does the order of a set. The seeds are fixed, so that the verdict is no matter of chance.
    for hash_seed in further_hash_seeds:
        if not _disagreements(here, new):
            return []
        new.append(observe((*request, 1), _TIMEOUT_S, hash_seed=hash_seed))
    return _disagreements(here, new)


def _parts(block: Block, extents: Mapping[str, int]) -> Iterator[Block]:
    """Cuts `block` along the longest of its dimensions that are in `extents`."""
    arguments, region = block
    lengths = {dim: region[dim].stop - region[dim].start for dim in extents}
    if lengths and lengths[dim := max(lengths, key=lengths.__getitem__)] > 1:
        axis, first = list(region).index(dim), region[dim].start
        edges = sorted({lengths[dim] * number // _PARTS for number in range(_PARTS + 1)})
        for start, stop in itertools.pairwise(edges):
            part = [values.take(range(start, stop), axis) for values in arguments]
            yield part, {**region, dim: slice(first + start, first + stop)}


def _disagreements(here: list[Observed], new: list[Observed]) -> list[int | str]:
    def disagree(key: int | str) -> bool:
        sides = [
            [result for run in side for result in run.get(key, [None])] for side in (here, new)
        ]
        is_steady = all(trial.are_close(result, side[0]) for side in sides for result in side)
        return is_steady and not trial.are_close(sides[0][0], sides[1][0])

    return list(filter(disagree, here[0]))


def _observe_in_fork(request: Sequence[Any], limit_s: float) -> Observed:
    """Raises `EOFError` if the fork crashes, or takes longer than `limit_s`."""
    with TemporaryFile() as exchange, warnings.catch_warnings():
        warnings.filterwarnings("ignore", ".*fork")  # Python warns of a fork beside threads.
        if not (child := os.fork()):
            try:
                _detach(limit_s)
                own_id, observed = os.getpid(), trial.observe(*request)
                if os.getpid() == own_id:  # A process that the function has forked may return too.
                    pickle.dump(observed, exchange)
                    exchange.flush()
            finally:
                os._exit(0)
        try:
            # Until the child is reaped, no other group can get its id.
            os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        finally:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(child, signal.SIGKILL)
        os.waitpid(child, 0)
        exchange.seek(0)
        result: Observed = pickle.load(exchange)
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
