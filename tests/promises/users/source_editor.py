"""A user who changes a source while a job of theirs is reading it.

No check depends on when a change came. A change that must fail the job is followed by new values in
a chunk. A job that ignored the change shows those values, and one that had already read everything
does not.
"""

import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import fsspec
import numpy as np
import zarr

from promises.users.client import MISSED, Client, Dest
from promises.users.command import ENDS, has_reached
from promises.users.workload import Work, revise

APPENDED_HOURS = 500


def array(work: Work, name: str) -> zarr.Array:
    return zarr.open_array(f"{work.archive}/{name}", mode="r+", zarr_format=3)


def copy(original: Work, work: Work):
    store, root = fsspec.url_to_fs(original.archive, use_listings_cache=False)
    store.copy(root, work.archive, recursive=True)


def append(work: Work):
    """Appends within the selection. As xarray does, it grows each array and then fills it."""
    times, values = array(work, "time"), array(work, "t2m")
    times.append(times[-1] + np.arange(1, APPENDED_HOURS + 1))
    values.append(np.full((APPENDED_HOURS, *work.grid), 400, "f4"))
    values.attrs["history"] = "appended to"


def new_unit(work: Work):
    array(work, "t2m").attrs["units"] = "degC"


def new_packing(work: Work):
    array(work, "t2m").attrs["scale_factor"] = 0.5


def new_calendar(work: Work):
    array(work, "time").attrs["calendar"] = "360_day"


def new_label(work: Work):
    array(work, "time")[-len(work.hours) // work.years // 2] += 1


FATAL_CHANGES = (new_unit, new_packing, new_calendar, new_label)


class SourceEditor(Client):
    def __init__(self, *args):
        super().__init__(*args)
        # Edit in another process: in this one readers keep Zarr so busy that the job would end
        # first.
        self._editor_process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))

    def appends(self):
        dest, job = self._start()
        if not job:
            return MISSED
        self._do(append, dest.work)
        in_time = self._ask(dest, "status", job).get("state") not in ENDS
        self._record("appended", dest=dest.name, in_time=in_time)
        self._ask(dest, "wait", job)
        return None if in_time else MISSED

    def redefines(self, change):
        dest, job = self._start()
        if not job:
            return MISSED
        self._record("redefined", dest=dest.name, change=change.__name__)
        self._do(change, dest.work)
        self._do(revise, self._revised(dest))
        return None if self._ask(dest, "wait", job).get("state") == "failed" else MISSED

    def replaces_a_chunk(self):
        """This DEST has two right answers, so it is recorded as a kind of its own."""
        dest, job = self._start(kind="replaced")
        if not job:
            return MISSED
        self._do(revise, self._revised(dest))
        self._ask(dest, "wait", job)
        self._run(self._new_dest(self._revised(dest)))
        return None

    def _start(self, kind="dest") -> tuple[Dest, str | None]:
        """Submits a job on a new copy of the archive. Half the time, waits for some progress."""
        original = self._workload.living[0]
        work = replace(original, archive=self._url(self._name))
        self._do(copy, original, work)
        dest = self._new_dest(work, kind=kind)
        report = self._run(dest, "--detach")
        if self.random.random() < 0.5:
            self._watch(dest, report, lambda status: has_reached(status, 0))
        return dest, report.get("id")

    def _do(self, edit, *works: Work):
        self._editor_process.submit(edit, *works).result()

    def _revised(self, dest: Dest) -> Work:
        return replace(self._workload.living[1], archive=dest.work.archive)


SOURCE_EDITOR_STORIES = (
    SourceEditor.appends,
    SourceEditor.replaces_a_chunk,
    *(functools.partial(SourceEditor.redefines, change=change) for change in FATAL_CHANGES),
)
