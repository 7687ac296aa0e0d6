"""A user of the Python package, who keeps changing results, and whose process is often killed."""

import contextlib
import functools
import itertools
import math
import multiprocessing
import random
import shutil
import time
import warnings
from dataclasses import dataclass, replace
from multiprocessing.synchronize import Event
from pathlib import Path

import icechunk
import numpy as np
import psutil
import xarray as xr

import gridshift
from promises.record import Recorder
from promises.revisions.reader import look, summary, versions
from promises.revisions.requests import (
    LONG,
    MONTHLY,
    ON_ARCHIVES,
    Archive,
    Request,
    spilling_median,
)
from promises.users.command import DEADLINE_S, command
from support import wait_until
from support.hosted import gone

PROCESSES = multiprocessing.get_context("forkserver")
POLL_S = 0.01
MAX_ATTEMPTS = 4
CHANGES_IN_A_STORY = 3
# Regridded values are float32, which xarray's formula rounds in another way.
TOLERANCE = 1e-6


@dataclass(frozen=True)
class World:
    home: Path
    cluster: str
    store: str
    store_folder: Path
    publishing: Event
    """Set whenever a user sees the files of a result begin to change."""
    stop: Event


@dataclass(frozen=True)
class Dest:
    name: str
    url: str
    folder: Path


class GaveUp(Exception):
    """No attempt at a change has succeeded. The record says why."""


def call(request: Request, url: str, options: dict, answer):
    warnings.simplefilter("ignore")
    try:
        request.of(gridshift).to_zarr(url, progress=False, **options)
        answer.send({"outcome": "returned", "error": None})
    except Exception as error:
        answer.send({"outcome": "raised", "error": f"{type(error).__name__}: {error}"})


def kill(process):
    """Kills Python and the commands that it has started, as the loss of their machine would."""
    commands = []
    with contextlib.suppress(psutil.NoSuchProcess):
        (python := psutil.Process(process.pid)).suspend()
        commands = python.children(recursive=True)
    for child in commands:
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
    process.kill()
    process.join()
    wait_until(lambda: gone(commands), "the killed commands to end")


def reference(request: Request) -> dict:
    """The result of a fresh run without a cluster, and whether xarray agrees with it."""
    fresh = request.of(gridshift).compute(threads=2)
    facts = summary(fresh.to_dataset())
    if request.formula in ON_ARCHIVES:
        theirs, ours = xr.align(request.of(xr).transpose(*fresh.dims), fresh, join="exact")
        facts["like_xarray"] = np.allclose(ours, theirs, TOLERANCE, 0, equal_nan=True)
    return facts


class User:
    def __init__(self, name: str, seed: int, world: World):
        self._name, self._world = name, world
        self._random = random.Random(f"{seed} {name}")
        # How often this one is drawn from depends on timing, which must not change the stories.
        self._kills = random.Random(f"{seed} {name} kills")
        self._record = Recorder(world.home / "record", name)
        self._numbers = itertools.count()

    def runs_a_long_job(self, dest: Dest):
        request = Request(self._random.choice(LONG), self._random.getrandbits(30))
        self._change(dest, "create", request, reference(request))

    def runs_a_job_that_spills(self, dest: Dest):
        request = Request(spilling_median, self._random.getrandbits(30))
        self._change(dest, "create", request, reference(request))

    def updates(self, dest: Dest):
        with self._archive() as archive:
            request = Request(self._random.choice(ON_ARCHIVES), archive.folder)
            options = {"mode": "update", **self._form(dest)}
            self._change(dest, "create", request, reference(request), **options)
            for _ in self._turns():
                for edit in self._random.choices((archive.grow, archive.correct), k=2):
                    edit()
                self._change(dest, "update", request, reference(request), **options)

    def edits(self, dest: Dest):
        with self._archive() as archive:
            whole = Request(self._random.choice(MONTHLY), archive.folder)
            self._change(dest, "create", whole, expected := reference(whole), **self._form(dest))
            for _ in self._turns():
                if self._random.random() < 0.5:
                    how, dates, options = "append", archive.grow(), {"append_dim": "time"}
                else:
                    how, dates, options = "region", archive.correct(), {"region": "auto"}
                expected = reference(whole)
                self._change(dest, how, replace(whole, dates=dates), expected, **options)
            added = reference(copy := replace(whole, name="copy"))
            both = {part: expected[part] | added[part] for part in ("digests", "corners")}
            self._change(dest, "add", copy, both, mode="a")

    def overwrites(self, dest: Dest):
        with self._archive() as archive:
            formulas = self._random.sample(ON_ARCHIVES, len(ON_ARCHIVES))
            first, *others = (Request(formula, archive.folder) for formula in formulas)
            self._change(dest, "create", first, reference(first), **self._form(dest))
            for _, request in zip(self._turns(), others, strict=False):
                options = {"mode": "w", **self._form(dest)}
                self._change(dest, "overwrite", request, reference(request), **options)

    def new_dest(self, suffix: str) -> Dest:
        name = f"results/{self._name}-{next(self._numbers)}/result{suffix}"
        return Dest(name, f"{self._world.store}/{name}", self._world.store_folder / name)

    def _form(self, dest: Dest) -> dict:
        is_plain = dest.folder.suffix == ".zarr"
        return {"zarr_format": 2} if is_plain and self._random.random() < 0.3 else {}

    def _turns(self):
        stop = self._world.stop
        return itertools.takewhile(lambda _: not stop.is_set(), range(CHANGES_IN_A_STORY))

    @contextlib.contextmanager
    def _archive(self):
        folder = self._world.home / "archives" / f"{self._name}-{next(self._numbers)}"
        yield Archive(folder, np.random.default_rng(self._random.getrandbits(64)))
        shutil.rmtree(folder)

    def _change(self, dest: Dest, how: str, request: Request, expected: dict, **options):
        """Makes the same call until it ends by itself. Up to two of the calls are killed."""
        change = f"{self._name}-{next(self._numbers)}"
        record = functools.partial(self._record, dest=dest.name, change=change)
        record("change", how=how, request=request.formula.__name__, expected=expected)
        kills = self._random.choice((0, 1, 1, 2))
        for attempt in range(MAX_ATTEMPTS):
            ended = record(
                "attempt", **self._attempt(dest, request, options, record, attempt < kills)
            )
            record("look", occasion=ended["outcome"], **look(dest.folder))
            if ended["outcome"] == "returned" or "would repeat" in (ended["error"] or ""):
                record("look", occasion="done", **look(dest.folder))
                record("verify", **command("verify", dest.url))
                return
        raise GaveUp

    def _attempt(self, dest: Dest, request: Request, options: dict, record, is_doomed: bool):
        """A doomed call is killed at a random time, or soon after DEST has begun to change."""
        began, seen, has_changed = time.time(), versions(dest.folder), False
        is_early = is_doomed and self._kills.random() < 0.3
        kill_at = began + (self._kills.expovariate(1 / 8) if is_early else DEADLINE_S)
        answers, answer = PROCESSES.Pipe(duplex=False)
        options = options | {"cluster": self._world.cluster}
        process = PROCESSES.Process(target=call, args=(request, dest.url, options, answer))
        process.start()
        while time.time() < kill_at and not answers.poll(POLL_S):
            if (now := versions(dest.folder)) == seen:
                continue
            if not has_changed and seen:
                self._world.publishing.set()
            if not has_changed and is_doomed:
                kill_at = time.time() + math.exp(self._kills.uniform(-6, 1.5))
            if not is_doomed:
                record("look", occasion="poll", **look(dest.folder))
            seen, has_changed = now, True
        unanswered = {"outcome": "killed" if is_doomed else "hung", "error": None}
        ended = answers.recv() if answers.poll() else unanswered
        if ended is unanswered:
            kill(process)
        process.join()
        return ended | {"began": began, "had_changed": has_changed}


def play(name: str, seed: int, world: World, stories: list[tuple], is_short: bool):
    """Plays each story with its kind of DEST in turn, until the world stops, or only the first."""
    warnings.simplefilter("ignore")
    icechunk.set_logs_filter("error")
    PROCESSES.set_forkserver_preload([__name__, "gridshift.api.source"])
    user = User(name, seed, world)
    for story, suffix in stories[:1] if is_short else itertools.cycle(stories):
        if world.stop.is_set():
            return
        with contextlib.suppress(GaveUp):
            story(user, user.new_dest(suffix))


SUFFIXES = (".zarr", ".icechunk")
STORIES = list(itertools.product((User.updates, User.edits, User.overwrites), SUFFIXES))
LONG_STORIES = list(itertools.product([User.runs_a_long_job], SUFFIXES))
SPILLING_STORIES = list(itertools.product([User.runs_a_job_that_spills], SUFFIXES))
