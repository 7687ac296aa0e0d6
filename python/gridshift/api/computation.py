"""A whole request, and the three things to do with it: plan, run, submit."""

from __future__ import annotations

import os
import shlex
from typing import Literal, TypedDict, Unpack

import xarray as xr

from gridshift import engine
from gridshift.api.estimate import Plan
from gridshift.api.request import Request
from gridshift.engine.clusters import Cluster, cluster_folder
from gridshift.engine.job import AttachedJob, DetachedJob, Job
from gridshift.errors import RequestRefused
from gridshift.escape import escape
from gridshift.locations import Location, absolute
from gridshift.result.store import StoredResult
from gridshift.result.xarray_compat import XarrayConventions


class Options(TypedDict, total=False):
    """The command line's options of the same names. Sizes are bytes, or text such as "2GiB"."""

    codec: str
    """"zstd:1" by default; also "none", "gzip" and "blosc"."""
    layout: Literal["groups", "rectilinear"]
    """How a rechunk stores periods of unequal length. `gridshift.open` reads both."""
    nodes: int
    """With `cluster=None`: how many nodes to start. The four below are for each of them."""
    memory: int | str
    scratch: Location
    scratch_budget: int | str
    threads: int


class Computation:
    """A request that is ready to run."""

    def __init__(self, request: Request, conventions: XarrayConventions) -> None:
        self._request = request
        self._conventions = conventions

    def __repr__(self) -> str:
        words = shlex.join([self._request.source, *self._request.options()])
        return f"<gridshift.{type(self).__name__} {escape(words)}>"

    def plan(self, **options: Unpack[Options]) -> Plan:
        """What the job would read, send, spill and write. Reads no data chunk."""
        words = [*self._request.options(), *_flags(options)]
        return Plan.from_report(engine.call("plan", self._request.source, *words))

    def to_zarr(
        self,
        store: Location,
        *,
        cluster: Cluster = None,
        progress: bool | None = None,
        trace: str | os.PathLike[str] | None = None,
        **options: Unpack[Options],
    ) -> xr.Dataset:
        """Runs the job, and opens its result lazily. The same request again resumes.

        The job is cancelled if Python is interrupted or killed, unless an identical request for
        the same store has joined it.

        Parameters
        ----------
        store
            Where the result goes: a path or an `s3://` URL.
        cluster
            The folder of a running cluster, or a Dask `Client`, whose workers each get a node.
            None starts nodes here, and stops them afterwards.
        progress
            Whether to show progress. By default, in a terminal and in a notebook.
        trace
            A local file for a timeline of all nodes, which https://ui.perfetto.dev opens.

        Raises
        ------
        RequestRefused, JobFailed, JobCancelled
        """
        return self._start(store, cluster, options, trace, detach=False).result(progress)

    def submit(
        self,
        store: Location,
        *,
        cluster: Cluster = None,
        trace: str | os.PathLike[str] | None = None,
        **options: Unpack[Options],
    ) -> Job:
        """Starts the job of `to_zarr`, and returns once it is recorded.

        On a cluster the job goes on when Python ends. With `cluster=None` it ends with Python.
        So does a job with a `trace`, since this process writes the file.
        """
        return self._start(store, cluster, options, trace, detach=True)

    def _start(
        self,
        store: Location,
        cluster: Cluster,
        options: Options,
        trace: str | os.PathLike[str] | None,
        detach: bool,
    ) -> Job:
        request, dest = self._request, absolute(store)
        run = ["run", request.source, dest, *request.options(), *_flags(options)]
        folder = cluster_folder(cluster, dest)
        run += engine.flags(
            {"cluster": folder, "trace": trace and os.path.abspath(os.path.expanduser(trace))}
        )

        def open_result() -> xr.Dataset:
            return self._conventions.apply(xr.open_dataset(StoredResult(dest)), request)

        if detach and folder is not None and trace is None:
            return DetachedJob(run, folder, open_result)
        return AttachedJob(run, folder, open_result)


def _flags(options: Options) -> list[str]:
    if "mode" in options:
        raise RequestRefused(
            "there is no mode: a result is never overwritten\n"
            "  The same request resumes it. For another, remove the store or choose a new one."
        )
    return engine.flags(options)
