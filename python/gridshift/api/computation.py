"""A complete request, which can be planned, run or submitted."""

from __future__ import annotations

import copy
import dataclasses
import os
from collections.abc import Mapping
from typing import Any, Literal, Unpack

import xarray as xr

from gridshift import engine, stores
from gridshift.api import label_notes, logical_plan
from gridshift.api.edits import edit_store
from gridshift.api.estimate import Plan
from gridshift.api.opened import check_have_their_units
from gridshift.api.operands import check_labels_are_alike
from gridshift.api.origins import check_are_not_origins
from gridshift.api.plot import Plot
from gridshift.api.request import (
    WHOLE_AND_COMPACT,
    Options,
    Request,
    companions_of,
    node_options_of,
)
from gridshift.api.schema import (
    merge_parts,
)
from gridshift.api.variable import Variable
from gridshift.boundary import warn
from gridshift.edit.region import Edit, EditMode, Region
from gridshift.engine import JobRequest
from gridshift.engine.clusters import (
    Cluster,
    or_default,
    running_cluster_folder,
)
from gridshift.engine.job import Job
from gridshift.errors import RequestRefused
from gridshift.escape import escape
from gridshift.locations import Location, absolute
from gridshift.netcdf.export import NetCdfExport, is_pattern
from gridshift.result import in_memory
from gridshift.result.in_memory import Groups
from gridshift.result.store import Stored, StoredResult, default_chunks, opened_for
from gridshift.result.temporary import check_fits_memory

VALID_RANGE = ("valid_range", "valid_min", "valid_max")
_ANY_NAME = "described values"
_MAX_INPUT_BYTES = 64 << 30
"""Beyond this a job's start costs nothing, and a job outlasts a store's outage."""
_MAX_INPUT_BYTES_BESIDE_CLUSTER = 64 << 20
"""One core reads this much in the time that a cluster needs for any job."""

Mode = Literal["w", "w-", "update"]


class Computation(Request):
    """A request that is ready to run."""

    def plan(self, *, cluster: Cluster = None, **options: Unpack[Options]) -> Plan:
        """The job's stages, and what it would read, send, spill and write. Reads no data chunk.

        Parameters
        ----------
        cluster
            Plans for the nodes of this cluster, and predicts the wait there. None uses the latest
            `gridshift.Client`, if there is one.
        """
        estimator = engine.of(self._source, cluster)
        self._check_is_readable()
        plan, node_options = self._split(options, requires_units=True)
        return Plan.from_report(estimator.estimate(JobRequest(self._source, plan, node_options)))

    def _plan_alone(self) -> Plan:
        """The plan, without a question to this process's default cluster."""
        self._check_is_readable()
        plan, _ = self._split({}, requires_units=True)
        return Plan.from_report(engine.ask("plan", self._source, plan=plan))

    def compute(
        self,
        *,
        cluster: Cluster = None,
        progress: bool | None = None,
        temp_store: Location | None = None,
        **options: Unpack[Options],
    ) -> Any:
        """The result in memory, as xarray would have given it.

        What fits this machine's memory is computed here, with no job and no files. With a `cluster`
        that holds for up to 64 MiB of input. A result that is larger than the free memory is
        refused. The counts of valid values are left out; `to_zarr` keeps them, and has the other
        parameters.

        Parameters
        ----------
        temp_store
            Runs a job in any case, whose result is passed through this folder or bucket. Other jobs
            use the system's temporary folder, or with a `cluster` the current one, or else one that
            your token may write.
        """
        self._check_is_readable()
        # The types that the source had when this was last shown may be outdated.
        self = copy.copy(self)
        self._described = None
        self._apply_valid_ranges()
        runner = engine.of(self._source, cluster)
        needs_job = temp_store or runner.is_remote
        stored = None if needs_job else self._in_memory(or_default(cluster), progress, options)
        if stored is not None:
            self._warn_of_what_a_copy_omits()
            parts = self._parts(stored, only_requested=True)
            return self._loaded(parts, companions_of(stored, parts))
        check_fits_memory(self.nbytes)
        request = self._job_request(options, self._split_undecoded(options)[0])
        with runner.temporary_result(request, temp_store, progress) as result:
            stored, planned = _open_groups(result), self._describe().parts
            parts = self._parts(stored, only_requested=True)
            parts = {path: _as_if_compact(part, planned[path]) for path, part in parts.items()}
            return self._loaded(parts, self._describe().companions)

    def _in_memory(
        self, cluster: Cluster, progress: bool | None, options: Options
    ) -> Groups | None:
        """The result from this process's own engine. None if it needs a job."""
        if cluster is not None:
            running_cluster_folder(cluster)  # Refuses what is no cluster.
        if options.keys() - ({"memory", "threads"} if cluster is None else set()):
            return None
        check_have_their_units(self._nodes())
        plan, budgets = self._split_undecoded(options | WHOLE_AND_COMPACT, purpose="compute")
        limit = _MAX_INPUT_BYTES if cluster is None else _MAX_INPUT_BYTES_BESIDE_CLUSTER
        flags = engine.flags(budgets | {"max_input": limit, "functions": cluster is None})
        carried = logical_plan.with_all_inputs(node for node, _ in self._carried_outputs(True))
        attachments = {chunk for node in self._nodes() | carried for chunk in node.attachments}
        return in_memory.computed(self._source, plan, [*attachments], flags, progress)

    def _loaded(
        self, parts: Mapping[str, xr.Dataset], companions: Mapping[str, xr.DataArray]
    ) -> Any:
        """What `compute` returns, of the requested `parts` and their `companions`."""
        result = self._unwrap(self._combine(self._with_carried(parts), merge_parts).load())
        if self._is_whole and isinstance(result, xr.Dataset):
            for name, companion in companions.items():
                if not companion.ndim and name not in result.variables:  # A grid mapping.
                    result[name] = companion.variable.load()
        return result

    def _nodes(self) -> set[logical_plan.Node]:
        """All operators of the plan."""
        return logical_plan.with_all_inputs(variable.node for variable in self._written.values())

    def _warn_of_what_a_copy_omits(self) -> None:
        nodes = self._nodes()
        if self._is_whole and all(node.op in ("scan", "rechunk") for node in nodes):
            each = (node.opened.omitted.items() for node in nodes if node.opened)
            for name, reason in sorted({item for own in each for item in own}):
                warn(escape(f"leaving out {name}: {reason}"))

    def _apply_valid_ranges(self) -> None:
        """Decodes each plain copy whose valid range is to be applied, which xarray would not do."""
        variables = dict(self._written)
        for path, variable in self._written.items():
            nodes = logical_plan.with_all_inputs([variable.node])
            is_applied = any(node.fields.get("valid_range") == "apply" for node in nodes)
            arrays = self._describe().parts[path].values() if is_applied else ()
            if any(array.attrs.keys() & VALID_RANGE for array in arrays):
                variables[path] = variable.with_quantity(variable)
        if variables != self._written:
            self._written = variables

    @property
    def plot(self) -> Plot:
        """Computes the result and draws it, as xarray's `.plot()` and `.plot.contourf()` do."""
        return Plot(self)

    def to_netcdf(
        self,
        path: Location,
        mode: Mode | None = None,
        *,
        series: str | None = None,
        cluster: Cluster = None,
        progress: bool | None = None,
        **options: Unpack[Options],
    ) -> list[str]:
        """Runs the job, writes its result as CF NetCDF4, and returns the paths of the files.

        A file appears only once it is complete. Time is its first dimension, as CDO expects.

        Parameters
        ----------
        path
            With `{year}`, `{month}` or `{day}` in the name, there is a file for each period.
        mode
            "w" replaces an earlier result of Gridshift, and is the default for a file that is
            named in full. "w-", the default for a file for each period, only adds steps. Another
            program's file is never replaced.
        series
            A name for files of each period, to which any request with this name may add periods.
            Without it, a request may if it computes the same from the same source.
        """
        runner = engine.of(self._source, cluster)
        overwrite = not is_pattern(absolute(path)) if mode is None else _overwrites(mode)
        plan, _ = self._split(options, is_netcdf=True)
        if len(self._written) > 1 and isinstance(joined := self._template(), xr.Dataset):
            for dim in joined.indexes:
                check_labels_are_alike(joined.variables[dim])
        with NetCdfExport(
            absolute(path),
            self._source,
            plan,
            series=series,
            is_on_cluster=or_default(cluster) is not None,
            shape=lambda stored: self._combine(self._parts(stored), merge_parts),
            overwrite=overwrite,
            memory=options.get("memory"),
        ) as export:
            check_are_not_origins(export.replaces, self._nodes())
            request = self._job_request(options, export.staged_plan)
            request = dataclasses.replace(request, replaces=export.replaces)
            runner.stage(request, export.staging, progress)
            files = export.write()
        for warning in export.warnings:
            warn(warning)
        return files

    def to_zarr(
        self,
        store: Location,
        *,
        mode: Mode | EditMode | None = None,
        append_dim: str | None = None,
        region: Region = None,
        same_units: bool = False,
        allow_loss: bool = False,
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
            Where the result goes: a path, or a URL in a bucket. One that ends in ".icechunk" is
            an Icechunk repository, in which each call makes one snapshot.
        append_dim, region
            As in xarray: add steps to a store, or rewrite a part of it.
        same_units
            True says that new values are in the units of those in the store, where either has no
            `units`. Otherwise both must state the same.
        mode
            "a" adds variables to a store, as in xarray.
            "w" replaces an earlier result of Gridshift, once the new one is complete.
            "update" brings it up to date with its source, and computes only what has changed.
        allow_loss
            Lets an update drop values that the result holds and its source no longer gives.
        cluster
            A `gridshift.Client` or its folder, or a Dask `Client`, whose workers each get a node.
            None uses the latest `gridshift.Client`, or else starts nodes here for this job.
        progress
            Whether to show progress. By default, in a terminal and in a notebook.
        trace
            A local file for a timeline of all nodes, which https://ui.perfetto.dev opens.

        Raises
        ------
        RequestRefused, JobFailed, JobCancelled
        """
        _check_may_lose(mode, allow_loss)
        self._check_is_readable()
        if edit := Edit.of(mode, append_dim, region, same_units):
            if (runner := engine.of(self._source, cluster)).is_remote:
                raise RequestRefused(
                    f'append_dim, region, mode="a" and mode="r+" cannot be used with {runner} yet\n'
                    '  mode="update" brings a result up to date with its source.'
                )
            return edit_store(self, store, edit, options, cluster, progress=progress, trace=trace)
        job = self._start(store, cluster, options, trace, **_switches(mode or "w-", allow_loss))
        return job.result(progress)

    def submit(
        self,
        store: Location,
        *,
        mode: Mode = "w-",
        allow_loss: bool = False,
        cluster: Cluster = None,
        trace: str | os.PathLike[str] | None = None,
        **options: Unpack[Options],
    ) -> Job:
        """Starts the job of `to_zarr`, and returns once it is recorded.

        On a cluster the job goes on when Python ends. With `cluster=None` it ends with Python.
        So does one with a `trace` or with `mode="w"`, since this process has work to do at its end.
        """
        _check_may_lose(mode, allow_loss)
        switches = _switches(mode, allow_loss)
        return self._start(store, cluster, options, trace, detach=True, **switches)

    def _start(
        self,
        store: Location,
        cluster: Cluster,
        options: Options,
        trace: str | os.PathLike[str] | None = None,
        detach: bool = False,
        **switches: bool,
    ) -> Job:
        runner = engine.of(self._source, cluster)
        request = dataclasses.replace(
            self._job_request(options),
            switches=switches,
            trace=trace,
            detach=detach,
        )
        dest = runner.destination(request, store)
        if dest.lower().endswith((".nc", ".nc4")):
            raise RequestRefused(f"{dest} is no name for a Zarr store\n  Use to_netcdf.")
        if switches.get("overwrite") or switches.get("update"):
            check_are_not_origins([dest], self._nodes())

        def shaped(stored: Stored) -> Any:
            return self._combine(self._parts(_open_groups(stored, default_chunks())), merge_parts)

        def open_result(job: str) -> Any:
            stores.remember(dest)
            return opened_for(job, dest, shaped)

        return runner.start(request, dest, open_result)

    def _job_request(self, options: Options, plan: str | None = None) -> JobRequest:
        """The job that runs `plan`, or else this request's own, once it has passed its checks."""
        self._check_is_readable()
        self._warn_of_what_a_copy_omits()
        check_have_their_units(self._nodes())
        plan, given = plan or self._split(options)[0], options.get("storage_options")
        return JobRequest(self._source, plan, node_options_of(options), given)


def template_of(variable: Variable) -> xr.DataArray:
    """What `variable` looks like. Its name is not its own, which a coordinate may have too."""
    template: xr.DataArray = Computation({_ANY_NAME: variable})._template()[_ANY_NAME]
    return template


def corner_of(variable: Variable, whole: str | None = None) -> xr.DataArray:
    """The template of the first element along each dimension but `whole`. It is quick to plan."""
    for dim in (dim for dim in variable.dims if dim != whole):
        variable = variable.select(dim, {"indices": [0, 1]})
    return template_of(variable)


def _switches(mode: str, allow_loss: bool) -> dict[str, Any]:
    if mode == "update":
        return {"update": True, "allow_loss": allow_loss}
    return {"overwrite": _overwrites(mode)}


def _check_may_lose(mode: str | None, allow_loss: bool) -> None:
    if not isinstance(allow_loss, bool):
        raise RequestRefused(f"allow_loss is True or False, and not {allow_loss!r}")
    if allow_loss and mode != "update":
        raise RequestRefused('allow_loss is only for mode="update"')


def _overwrites(mode: str) -> bool:
    if mode not in ("w", "w-"):
        raise RequestRefused(
            f"there is no mode {mode!r} here\n"
            '  Use "w" to replace a result, "w-" to make or resume one, or for Zarr "update".'
        )
    return mode == "w"


def _as_if_compact(part: xr.Dataset, planned: xr.Dataset) -> xr.Dataset:
    """`part` with the `planned` types of extremes and labels, and without mention of its counts.

    The job itself is not compact, since cached and precomputed results could not serve it then.
    """
    for name, array in planned.data_vars.items():
        if array.dtype == "float32":
            part[name] = part[name].astype("float32", copy=False)
        if "ancillary_variables" not in array.attrs:
            part[name].attrs.pop("ancillary_variables", None)
    return label_notes.as_noted(part, label_notes.notes_for(planned.coords.variables))


def _open_groups(result: Stored, chunks: Any = None) -> dict[str, xr.Dataset]:
    groups = StoredResult.groups(result)
    backend = xr.backends.StoreBackendEntrypoint  # To guess it, xarray would import every plugin.
    return {
        name: xr.open_dataset(own, engine=backend, chunks=chunks) for name, own in groups.items()
    }
