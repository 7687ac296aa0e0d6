"""A user's view of a running cluster."""

from __future__ import annotations

import html
import os
import re
from typing import Any, Self

import xarray as xr

from gridshift import backend, engine
from gridshift.engine.clusters import NamedCluster
from gridshift.engine.job import Job
from gridshift.engine.progress import caption
from gridshift.engine.status import JobStatus
from gridshift.engine.units import size
from gridshift.errors import GridshiftError, ResultReplaced
from gridshift.escape import escape
from gridshift.locations import Location, absolute
from gridshift.result.store import opened_for
from gridshift.stores import remote_of

_HIDDEN = "(private)"
"""What the cluster shows as the source and the result of another user's job."""
_MAX_JOBS_SHOWN = 20
_PAGE_HINT = "see .dashboard_link"


class Client(NamedCluster):
    """A cluster that `gridshift up` started. In a notebook it shows its nodes and your jobs.

    As with Dask's, jobs run on the latest client that is open, unless they are given a `cluster`.
    A token is taken from the environment variable `GRIDSHIFT_TOKEN`.

    Parameters
    ----------
    cluster
        The cluster's folder.
    temp_store
        A folder that the cluster lets you write, through which `compute` and `plot` pass their
        results. By default the current one.
    set_as_default
        With False, only jobs that are given this client run on it.
    """

    def __init__(
        self, cluster: Location, *, temp_store: Location | None = None, set_as_default: bool = True
    ) -> None:
        super().__init__(absolute(cluster), temp_store and absolute(temp_store))
        self._status()
        if set_as_default:
            self._defaults.append(self)

    def close(self) -> None:
        """Stops being the default. The cluster and its jobs go on."""
        if self in self._defaults:
            self._defaults.remove(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def dashboard_link(self) -> str | None:
        """The address of the status page. Whoever has it can see your jobs, but change nothing.

        So the client's own display leaves it out, since notebooks are shared with their output.
        """
        link: str | None = self._status()["page"]
        return link

    def jobs(self, everyone: bool = False) -> list[JobStatus]:
        """Your open jobs in the order of the queue, and then those that ended last.

        `everyone` adds other users' jobs, without their paths. The operator always sees all.
        """
        return _jobs(self._status(), everyone)

    def job(self, job_id: str) -> Job:
        """The job with this id. Its `result` has the form that `gridshift.open` gives."""
        runner = engine.on(self)
        dest = runner.status(job_id)["dest"]
        return runner.follow(job_id, lambda job: _open_result(job, runner.locate(dest)))

    def __repr__(self) -> str:
        try:
            status = self._status()
        except GridshiftError as error:
            return f"<gridshift.Client {escape(self.folder)}>\n{error}"
        lines = [f"<gridshift.Client {self.folder}: {_capacity(status)}>"]
        lines += [f"status page: {_PAGE_HINT}"] if status["page"] else []
        for job in _jobs(status, everyone=False)[:_MAX_JOBS_SHOWN]:
            lines.append(f"{job.id}  {job.user}  {_result_name(job.dest)}  {caption(job)}")
        return escape("\n".join(lines))

    def _repr_html_(self) -> str | None:
        try:
            status = self._status()
        except GridshiftError:
            return None
        rows = [
            _row(
                "td", _text(job.id), _text(job.user), _text(_result_name(job.dest)), _progress(job)
            )
            for job in _jobs(status, everyone=False)[:_MAX_JOBS_SHOWN]
        ]
        table = f"<table>{_row('th', 'job', 'user', 'result', 'progress')}{''.join(rows)}</table>"
        link = f" · status page: {_PAGE_HINT}"
        return (
            f"<p><b>gridshift.Client</b> {_text(self.folder)}<br>{_capacity(status)}"
            f"{link if status['page'] else ''}</p>{table if rows else '<p>You have no jobs.</p>'}"
        )

    def _status(self) -> engine.Report:
        return engine.on(self).status()


def _jobs(status: engine.Report, everyone: bool) -> list[JobStatus]:
    jobs = map(JobStatus.from_report, status["jobs"])
    return [job for job in jobs if everyone or job.dest != _HIDDEN]


def _capacity(status: engine.Report) -> str:
    nodes: list[dict[str, Any]] = status["nodes"]
    threads, memory = (sum(node[field] for node in nodes) for field in ("threads", "memory_bytes"))
    states = [job["state"] for job in status["jobs"]]
    return (
        f"nodes: {len(nodes)}, threads: {threads}, memory: {size(memory)}, "
        f"jobs running: {states.count('running')}, queued: {states.count('queued')}"
    )


def _open_result(job: str, dest: str) -> xr.Dataset:
    """The result that `job` wrote to `dest`, from where an overwrite may have moved it since."""
    try:
        result: xr.Dataset = opened_for(job, dest, backend.open_stored)
    except ResultReplaced:
        if remote_of(dest) or (name := _result_name(dest)) == dest:
            raise
        if _is_netcdf(name):
            raise GridshiftError(
                f"job {job} was run for the NetCDF output {escape(name)}, which its id does not "
                "open\n  Use xarray.open_mfdataset, once the command that writes it has ended."
            ) from None
        return _open_result(job, name)
    return result


def _is_netcdf(name: str) -> bool:
    """Whether `name` is a file, or a pattern of them. Only a Zarr result is a folder or a URL."""
    is_named_so = re.search(r"\.nc4?$|\{(year|month|day)\}[^/]*$", name, re.IGNORECASE)
    return os.path.isfile(name) or bool(is_named_so and not ("://" in name or os.path.isdir(name)))


def _result_name(dest: str) -> str:
    """The name that the user gave, where the job writes under a hidden one first."""
    return re.sub(r"/\.([^/]+)\.gridshift-new\d*$", r"/\1", dest)


def _progress(job: JobStatus) -> str:
    return f'<progress value="{job.fraction_done:.3f}"></progress> {_text(caption(job))}'


def _row(tag: str, *cells: str) -> str:
    left_aligned = (f'<{tag} style="text-align:left">{cell}</{tag}>' for cell in cells)
    return f"<tr>{''.join(left_aligned)}</tr>"


def _text(text: str) -> str:
    return html.escape(escape(text))
