"""The engine on this machine: the `gridshift` binary, which sees the same files as Python."""

from __future__ import annotations

import contextlib
import dataclasses
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

from gridshift import engine, stores
from gridshift.engine.clusters import (
    Cluster,
    NamedCluster,
    cluster_folder,
    or_default,
    running_cluster_folder,
)
from gridshift.engine.command import Report, flags
from gridshift.engine.interface import Engine, JobRequest, Opener
from gridshift.locations import Location, absolute
from gridshift.stores import Address, StorageOptions

if TYPE_CHECKING:  # `--regrid` starts without xarray (journal 2021).
    from gridshift.engine.job import Job
    from gridshift.result.store import Stored


class LocalEngine(Engine):
    """Runs jobs on `cluster`, or without one on nodes that it starts for each."""

    is_remote = False

    def __init__(self, cluster: Cluster = None) -> None:
        self._cluster = cluster

    def ask(
        self, query: str, location: str | None = None, *, plan: str | None = None, **options: Any
    ) -> Report:
        locations = [] if location is None else [location]
        return engine.call(query, *locations, *flags(options), plan=plan)

    def estimate(self, request: JobRequest) -> Report:
        options = {**request.node_options, "cluster": running_cluster_folder(self._cluster)}
        return self.ask("plan", request.source, plan=request.plan, **options)

    def locate(self, location: Location, storage_options: StorageOptions = None) -> Address:
        return Address.of(stores.register(location, storage_options), [])

    def destination(self, request: JobRequest, store: Location) -> Address:
        given = request.storage_options
        return stores.of_job(request.source, self.locate(store, given), has_options=bool(given))

    def pinned(self, location: str, job: str | None = None, partial: bool = False) -> Stored:
        from gridshift.result.snapshot import pinned

        return pinned(location, job)

    def start(self, request: JobRequest, dest: Address, open_result: Opener) -> Job:
        from gridshift.engine.job import AttachedJob, DetachedJob
        from gridshift.result.temporary import keep_sources

        if (folder := cluster_folder(self._cluster, dest)) is not None:
            dest.check_on_cluster()
        switches, trace = request.switches, request.trace and absolute(request.trace)
        places = {"replaces": request.replaces, "cluster": folder, "trace": trace}
        run = ["run", request.source, dest, *flags({**request.node_options, **switches, **places})]
        has_work_at_the_end = trace or (any(switches.values()) and not switches.get("update"))
        if not request.detach or folder is None or has_work_at_the_end:
            return AttachedJob(run, request.plan, folder, open_result)
        recorded = engine.call(*run, "--detach", plan=request.plan)
        keep_sources(request.source + request.plan, folder, recorded["id"])
        return DetachedJob(folder, recorded["id"], recorded["submission"], open_result)

    @contextlib.contextmanager
    def temporary_result(
        self, request: JobRequest, temp_store: Location | None, progress: bool | None
    ) -> Iterator[str]:
        from gridshift.result.temporary import temporary_store

        if isinstance(cluster := or_default(self._cluster), NamedCluster):
            temp_store = temp_store or cluster.temp_store
        with temporary_store(temp_store, cluster) as location:
            self.start(request, self.destination(request, location), str).wait(progress)
            yield location

    def stage(self, request: JobRequest, folder: str, progress: bool | None) -> None:
        request = dataclasses.replace(request, switches={"staging": True})
        self.start(request, self.destination(request, folder), str).wait(progress)

    def status(self, job: str | None = None) -> Report:
        return engine.call("status", self._folder(), *([] if job is None else [job]))

    def follow(self, job: str, open_result: Opener) -> Job:
        from gridshift.engine.job import DetachedJob

        return DetachedJob(self._folder(), job, None, open_result)

    def delete(self, location: str, force: bool) -> Report:
        is_ours = force and self._cluster is None
        folder = None if is_ours else cluster_folder(self._cluster, location)
        return engine.call("delete", location, *flags({"cluster": folder, "force": force}))

    def share(self, location: str, readers: Sequence[str]) -> None:
        folder = cluster_folder(self._cluster, location)
        engine.call("share", location, *readers, *flags({"cluster": folder}))

    def _folder(self) -> str:
        folder = running_cluster_folder(self._cluster)
        assert folder is not None, "only a `Client` asks for jobs"
        return folder
