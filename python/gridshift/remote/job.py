"""A job on a remote cluster, which goes on whatever becomes of this process or its network."""

from __future__ import annotations

import contextlib
import secrets
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from gridshift.engine import Report
from gridshift.engine.interface import Opener
from gridshift.engine.job import Job
from gridshift.engine.status import JobStatus
from gridshift.errors import ConnectionFailed, GridshiftError
from gridshift.remote.connection import Rejected, as_errors

if TYPE_CHECKING:
    from gridshift.remote.engine import RemoteEngine

POLL_S = 2
"""The length of a long poll. A bar is redrawn this often, and Windows takes Ctrl-C only between."""
_OVERTAKEN = 409
_MAX_SUBMISSIONS = 10
_PATIENCE_AFTER_INTERRUPT_S = 20

Submit = Callable[[str, int, float | None], Report]
"""Sends a request under an id, and waits some seconds for its job, with some patience."""


def submitted(
    remote: RemoteEngine,
    attach: Callable[[str], None],
    submit: Submit,
    waits: bool,
    open_result: Opener,
) -> RemoteJob:
    """The job that `submit` starts or joins. If it `waits`, a small job has ended by then.

    `attach` first sends the request's large operands under the same id.
    """
    with as_errors():
        for left in reversed(range(_MAX_SUBMISSIONS)):
            attach(submission := secrets.token_hex(8))
            try:
                return RemoteJob(remote, submit(submission, POLL_S * waits, None), open_result)
            except Rejected as rejected:
                if rejected.status != _OVERTAKEN or not left:
                    raise
            except KeyboardInterrupt as interrupt:
                # The request may have arrived. Only its answer says which job it has joined.
                try:
                    recorded = submit(submission, 0, _PATIENCE_AFTER_INTERRUPT_S)
                    RemoteJob(remote, recorded, open_result)._withdraw()
                except (Rejected, GridshiftError) as error:
                    if not isinstance(error, Rejected) or error.may_pass:
                        interrupt.add_note(
                            "  The job may be running. The connection's jobs() tells."
                        )
                raise
    raise AssertionError("the last submission raises")


class RemoteJob(Job):
    """Follows a job by long polls, and so is its own `Watcher`."""

    def __init__(self, remote: RemoteEngine, status: Report, open_result: Opener) -> None:
        """If `status` names no submission, the job is only watched."""
        self._remote, self._submission = remote, status.get("submission")
        self.progress: Report | None = None
        self._latest = status
        super().__init__(open_result, status["id"])

    @property
    def dest(self) -> str:
        """Where the job writes, which for a temporary result the cluster has chosen."""
        dest: str = self._latest["dest"]
        return dest

    def cancel(self) -> JobStatus:
        self._call("DELETE")
        return JobStatus.from_report(self.report())

    def ended(self, within_s: float | None) -> bool:
        # The first status is drawn at once, and each further one after a poll.
        if self._is_open() and self.progress is not None:
            self._call("GET", wait=POLL_S)
        self.progress = self._latest
        return not self._is_open()

    def report(self) -> Report:
        while not self.ended(within_s=None):
            pass
        return self._latest

    def _withdraw(self) -> JobStatus:
        if self._submission is not None and self._is_open():
            try:
                self._call("DELETE", _PATIENCE_AFTER_INTERRUPT_S, submission=self._submission)
            except GridshiftError as error:
                raise KeyboardInterrupt(f"job {self.id} may still be running") from error
        return JobStatus.from_report(self._latest)

    def _query_status(self) -> JobStatus:
        if self._is_open():
            self._call("GET")
        return JobStatus.from_report(self._latest)

    def _watcher(self) -> RemoteJob:
        self.progress = None
        return self

    def _is_open(self) -> bool:
        return self._latest["state"] in ("queued", "running")

    def _call(self, method: str, patience_s: float | None = None, **parameters: object) -> None:
        with as_errors(), self._naming_the_job():
            self._latest = self._remote.connection.call(
                method, f"jobs/{self.id}", None, patience_s=patience_s, **parameters
            )

    @contextlib.contextmanager
    def _naming_the_job(self) -> Iterator[None]:
        try:
            yield
        except ConnectionFailed as error:
            error.add_note(f"  The connection's job({self.id!r}) follows this job again.")
            raise
