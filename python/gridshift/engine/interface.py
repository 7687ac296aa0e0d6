"""The one interface through which the lazy arrays reach an engine.

    api ──► Engine ─┬─ LocalEngine ──► the `gridshift` binary on this machine
                    └─ RemoteEngine ─► the HTTPS API of a cluster

A location says which engine it belongs to (`stores.Address`), so whatever is built from a source is
planned and run where that source lies (journal 4540).
"""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, ClassVar, TypeAlias

from gridshift.engine.command import Report
from gridshift.locations import Location
from gridshift.stores import Address, StorageOptions

if TYPE_CHECKING:  # `--regrid` starts without xarray (journal 2021).
    from gridshift.engine.job import Job
    from gridshift.result.store import Stored

Opener: TypeAlias = Callable[[str], Any]
"""Opens the result of the job with this id."""


@dataclass(frozen=True)
class JobRequest:
    """What a job computes, and how."""

    source: str
    plan: str
    """The JSON of the logical plan."""
    node_options: Mapping[str, Any]
    """How many nodes to start for the job, and their budgets."""
    storage_options: StorageOptions = None
    """The credentials and the endpoint of the result's bucket."""
    switches: Mapping[str, bool] = field(default_factory=dict)
    """Any of `overwrite`, `update`, `allow_loss` and, for `stage` alone, `staging`."""
    replaces: Sequence[str] = ()
    """Files that the caller will replace with the result, and which the job must not read."""
    trace: Location | None = None
    detach: bool = False
    """Whether the caller does not wait, and the job should outlive it if it can."""


class Engine(ABC):
    """Answers questions about sources and results, and runs jobs."""

    is_remote: ClassVar[bool]
    """Whether its paths are another machine's."""

    @abstractmethod
    def ask(
        self, query: str, location: str | None = None, *, plan: str | None = None, **options: Any
    ) -> Report:
        """What the command `query`, which changes nothing, prints with `--json`.

        `options` are its flags. One that is None or False is left out.
        """

    @abstractmethod
    def estimate(self, request: JobRequest) -> Report:
        """What `gridshift plan` says of `request`, for the nodes that would run it."""

    @abstractmethod
    def locate(self, location: Location, storage_options: StorageOptions = None) -> Address:
        """The location of a result, in the form that the other methods take."""

    @abstractmethod
    def destination(self, request: JobRequest, store: Location) -> Address:
        """Like `locate`, for the `store` that `request` is to write."""

    @abstractmethod
    def pinned(self, location: str, job: str | None = None, partial: bool = False) -> Stored:
        """What to read of the result at `location`: that itself, or a store of one version of it.

        The version is that of `job`, or else the newest, which may be incomplete if `partial`.
        """

    @abstractmethod
    def start(self, request: JobRequest, dest: Address, open_result: Opener) -> Job:
        """Starts the job that writes `dest`."""

    @abstractmethod
    def temporary_result(
        self, request: JobRequest, temp_store: Location | None, progress: bool | None
    ) -> AbstractContextManager[Stored]:
        """Runs the job to its end. Its result lasts as long as the context."""

    @abstractmethod
    def stage(self, request: JobRequest, folder: str, progress: bool | None) -> None:
        """Runs the job to its end, and leaves its result in this machine's hidden `folder`."""

    @abstractmethod
    def status(self, job: str | None = None) -> Report:
        """The status of one job, or else of the cluster."""

    @abstractmethod
    def follow(self, job: str, open_result: Opener) -> Job:
        """A job that has been submitted before. An interrupt leaves it running."""

    @abstractmethod
    def delete(self, location: str, force: bool) -> Report:
        """Deletes a result."""

    @abstractmethod
    def share(self, location: str, readers: Sequence[str]) -> None:
        """Replaces the list of other accounts that may read a result."""
