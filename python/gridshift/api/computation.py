"""A complete request, which can be planned, run or submitted."""

from __future__ import annotations

import os
from typing import Literal, TypedDict, Unpack

import xarray as xr

from gridshift import engine
from gridshift.api import logical_plan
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
    """With `cluster=None`: how many nodes to start. The budgets that follow are per node."""
    memory: int | str
    scratch: Location
    scratch_budget: int | str
    local_cache: int | str
    """Disk for input chunks. It outlives the nodes only if `scratch` is given."""
    threads: int


class Computation:
    """A request that is ready to run."""

    def __init__(self, request: Request, conventions: XarrayConventions) -> None:
        self._request = request
        self._conventions = conventions

    def __repr__(self) -> str:
        request = self._request
        steps = " > ".join(operator["op"] for operator in logical_plan.operators(request))
        described = f"{', '.join(request.variables)} of {request.source}: {steps}"
        return f"<gridshift.{type(self).__name__} {escape(described)}>"

    def plan(self, **options: Unpack[Options]) -> Plan:
        """The job's stages, and what it would read, send, spill and write. Reads no data chunk."""
        plan, node_flags = self._split(options)
        return Plan.from_report(engine.call("plan", self._request.source, *node_flags, plan=plan))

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
        plan, node_flags = self._split(options)
        run = ["run", request.source, dest, *node_flags]
        folder = cluster_folder(cluster, dest)
        run += engine.flags(
            {"cluster": folder, "trace": trace and os.path.abspath(os.path.expanduser(trace))}
        )

        def open_result() -> xr.Dataset:
            return self._conventions.apply(xr.open_dataset(StoredResult(dest)), request)

        if detach and folder is not None and trace is None:
            return DetachedJob(run, plan, folder, open_result)
        return AttachedJob(run, plan, folder, open_result)

    def _split(self, options: Options) -> tuple[str, list[str]]:
        """The logical plan, with the options of the write, and the other options as flags."""
        if "mode" in options:
            raise RequestRefused(
                "there is no mode: a result is never overwritten\n"
                "  The same request resumes it. For another, remove the store or choose a new one."
            )
        layout, codec = options.get("layout"), options.get("codec")
        for_nodes = {name: it for name, it in options.items() if name not in ("layout", "codec")}
        plan = logical_plan.to_json(self._request, layout=layout, codec=codec)
        return plan, engine.flags(for_nodes)
