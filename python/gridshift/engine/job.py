"""A job that has been started."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Protocol

import xarray as xr

from gridshift import engine
from gridshift.boundary import warn
from gridshift.engine import Command, Report
from gridshift.engine.interface import Opener
from gridshift.engine.progress import progress_bar
from gridshift.engine.status import JobStatus
from gridshift.errors import Failure, JobCancelled, JobFailed
from gridshift.escape import escape

_REDRAW_INTERVAL_S = 0.2
_PROGRESS = "--progress=json"


class Watcher(Protocol):
    """Follows a job to its end, as the command `gridshift wait` does."""

    progress: Report | None
    """The latest status, if there has been any."""

    def ended(self, within_s: float | None) -> bool:
        """Whether the job has ended, after waiting about `within_s` seconds for that."""

    def report(self) -> Report:
        """Waits for the job's end, and returns its last status."""


class Job(ABC):
    """A running or finished job, as `submit` returns it."""

    def __init__(self, open_result: Opener, id: str | None = None) -> None:
        self._open_result = open_result
        self._final_status: JobStatus | None = None
        self.id: str = id or self.status().id
        """The id that `gridshift status`, `wait` and `cancel` take."""

    def __repr__(self) -> str:
        return f"<gridshift.Job {self.id}>"

    def status(self) -> JobStatus:
        """The current status of the job."""
        return self._final_status or self._query_status()

    @abstractmethod
    def cancel(self) -> JobStatus:
        """Stops the job, and waits until it has. What it committed is kept."""

    def result(self, progress: bool | None = None) -> xr.Dataset:
        """Waits for the job, and opens its result lazily.

        An interrupt cancels the job, unless an identical request for the same store wants it too.

        Raises
        ------
        JobFailed, JobCancelled, ResultReplaced
        """
        self.wait(progress)
        result: xr.Dataset = self._open_result(self.id)
        return result

    def wait(self, progress: bool | None = None) -> None:
        """As `result`, but does not open the result."""
        # The final status is cached, because the cluster may be gone by the next call.
        status = self._final_status = self._final_status or self._wait(progress)
        # A command may run several jobs, of which the last writes the result.
        self.id = status.id
        for warning in status.warnings:
            warn(escape(warning))
        if status.state == "cancelled":
            cancelled = Failure("cancelled", "the job was cancelled")
            raise JobCancelled.of(status.failure or cancelled)
        if status.state != "committed":
            raise JobFailed.of(status.failure or Failure("other", "the job failed"))

    def _wait(self, progress: bool | None) -> JobStatus:
        with progress_bar(progress) as draw:
            try:
                watcher = self._watcher()
                while not watcher.ended(within_s=_REDRAW_INTERVAL_S):
                    if watcher.progress is not None:
                        draw(JobStatus.from_report(watcher.progress))
            except KeyboardInterrupt:
                draw(self._withdraw())
                raise
            status = JobStatus.from_report(watcher.report())
            draw(status)
        return status

    @abstractmethod
    def _withdraw(self) -> JobStatus:
        """Takes this request back, which cancels the job unless another has joined it."""

    @abstractmethod
    def _query_status(self) -> JobStatus:
        """Asks the engine for the status of the job."""

    @abstractmethod
    def _watcher(self) -> Watcher:
        """Starts to follow the job."""


class AttachedJob(Job):
    """A job that lives as long as its `gridshift run`, which lives no longer than Python."""

    def __init__(
        self,
        run: Sequence[str],
        plan: str,
        cluster: str | None,
        open_result: Opener,
    ) -> None:
        self._cluster = cluster
        self._run = Command([*run, _PROGRESS, "--exit-with-stdin"], plan)
        try:
            self._run.wait_for_progress()
        except KeyboardInterrupt:
            self._run.close_stdin()
            self._run.ended(within_s=None)
            raise
        super().__init__(open_result)

    def _query_status(self) -> JobStatus:
        progress = None if self._run.ended() else self._run.progress
        # A result that overwrites another is in its place only once the command has ended.
        if progress is None or progress["state"] == "committed":
            return JobStatus.from_report(self._run.report())
        return JobStatus.from_report(progress)

    def cancel(self) -> JobStatus:
        # On a cluster, closing stdin would leave the job to any request that has joined it.
        if self._cluster is not None and not self._run.ended():
            engine.call("cancel", self._cluster, self.status().id)
        return self._withdraw()

    def _withdraw(self) -> JobStatus:
        self._run.close_stdin()
        return JobStatus.from_report(self._run.report())

    def _watcher(self) -> Command:
        return self._run


class DetachedJob(Job):
    """A job that a cluster has recorded, and finishes whether or not anybody waits."""

    def __init__(self, cluster: str, id: str, submission: str | None, open_result: Opener) -> None:
        """Without a `submission`, the job is only watched, and an interrupt leaves it running."""
        self._job, self._submission = (cluster, id), submission
        super().__init__(open_result)

    def _query_status(self) -> JobStatus:
        return JobStatus.from_report(engine.call("status", *self._job))

    def cancel(self) -> JobStatus:
        engine.call("cancel", *self._job)
        return JobStatus.from_report(self._watcher().report())

    def _withdraw(self) -> JobStatus:
        if self._submission is None:
            return self._query_status()
        report = engine.call("cancel", *self._job, f"--submission={self._submission}")
        return JobStatus.from_report(report)

    def _watcher(self) -> Command:
        return Command(["wait", *self._job, _PROGRESS])
