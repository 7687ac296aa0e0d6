"""The engine of a remote cluster."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import json
import os
import re
import shutil
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path, PurePath
from typing import Any

from gridshift import stores
from gridshift.engine import Engine, JobRequest, Report, choice
from gridshift.engine.interface import Opener
from gridshift.engine.units import size
from gridshift.errors import (
    ConnectionFailed,
    GridshiftError,
    IncompleteResult,
    RequestRefused,
    UnknownName,
)
from gridshift.locations import Location
from gridshift.remote import plans
from gridshift.remote.connection import TOKEN_VARIABLE, Connection, Rejected, Token, as_errors
from gridshift.remote.job import RemoteJob, submitted
from gridshift.remote.store import RemoteStore, as_errors_of_a_result
from gridshift.result.completeness import check_report
from gridshift.result.snapshot import SnapshotStore
from gridshift.stores import Address, StorageOptions

_OF_RESULTS = ("verify", "snapshot")
"""The queries whose location is a `dest`. That of any other is a `source`."""
_PATIENCE_TO_TIDY_S = 3
"""The cluster removes a temporary result by itself in the end."""
_MAX_UNSPLIT_BYTES = 1 << 20
"""A longer job's operands are sent chunk by chunk. By default nginx takes no longer body."""


class RemoteEngine(Engine):
    """A cluster as one user sees it. That user's connections to one server are equal."""

    is_remote = True

    def __init__(self, connection: Connection, greeting: Report) -> None:
        self._identity = _Identity(connection, greeting["user"])
        self.connection, self.greeting = connection, greeting

    def __str__(self) -> str:
        return self._identity.url

    def __repr__(self) -> str:
        return f"{self} as {self._identity.user}"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RemoteEngine) and self._identity.key == other._identity.key

    def __hash__(self) -> int:
        return hash(self._identity.key)

    def __getstate__(self) -> dict[str, Any]:
        """A pickle says whose connection this is, and never holds the token."""
        return {"_identity": self._identity}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if self not in choice.connected:  # Further pickles share it, as a Dask worker's tasks do.
            choice.connected.insert(0, self)

    def __deepcopy__(self, _: object) -> RemoteEngine:
        return self

    @functools.cached_property
    def connection(self) -> Connection:
        """After unpickling: a connection of this process, or a new one with the same token."""
        for other in reversed(choice.connected):
            if isinstance(other, RemoteEngine) and other == self and other is not self:
                return other.connection
        return self._identity.connect()

    @functools.cached_property
    def greeting(self) -> Report:
        return self._call("GET", "")

    def ask(
        self, query: str, location: str | None = None, *, plan: str | None = None, **options: Any
    ) -> Report:
        if query == "reductions":
            return self.greeting
        if query == "libraries":
            return self._call("GET", query)
        parsed = None if plan is None else json.loads(plan)
        lacks_values = parsed is not None and plans.drop_values(parsed)
        given = {name: value for name, value in options.items() if value not in (None, False)}
        place = {"dest" if query in _OF_RESULTS else "source": location or None}
        body = plans.body_of(**place, plan=parsed, options=given or None)
        report = self._call("POST", f"queries/{query}", self._fitting(body))
        if plan and lacks_values and "logical_plan" in report:
            report["logical_plan"] = json.loads(plan)
        return report

    def estimate(self, request: JobRequest) -> Report:
        self._check(request)
        return self.ask("plan", request.source, plan=request.plan)

    def locate(self, location: Location, storage_options: StorageOptions = None) -> Address:
        if not isinstance(location, str | os.PathLike):
            raise RequestRefused(
                f"{self} cannot open a {type(location).__name__} of this machine\n"
                "  Give a path on the cluster. An xarray object can be an operand as it is."
            )
        # On Windows, `Path("/archive")` is spelled with backslashes.
        text = location.as_posix() if isinstance(location, PurePath) else os.fspath(location)
        if not text.startswith("/") and "://" not in text:
            raise RequestRefused(
                f"{text} is no absolute path on {self}\n"
                "  Give the whole path as the cluster's machines see it, or a URL."
            )
        address = Address(stores.without_credentials(text, storage_options))
        address.stores, address.remote = {}, self
        return address

    def destination(self, request: JobRequest, store: Location) -> Address:
        return self.locate(store, request.storage_options)

    def pinned(
        self, location: str, job: str | None = None, partial: bool = False
    ) -> RemoteStore | SnapshotStore:
        with as_errors_of_a_result():
            body = plans.body_of(dest=location, job=job, partial=partial or None)
            opened = self.connection.call("POST", "results/open", body)
        if opened["report"] is not None:
            # Without a version there is nothing to read, not even in part.
            check_report(location, opened["report"], partial and opened["version"] is not None)
        if opened["version"] is None:
            raise IncompleteResult(f"{location} is being changed\n  Open it again.")
        store = RemoteStore(self, location, opened)
        return SnapshotStore(location, opened["snapshot"], store) if opened["snapshot"] else store

    def start(self, request: JobRequest, dest: Address | None, open_result: Opener) -> RemoteJob:
        """Without a `dest`, the result is temporary."""
        self._check(request)
        switches, plan = request.switches, json.loads(request.plan)
        mode = "update" if switches.get("update") else "w" if switches.get("overwrite") else "w-"
        fields = {"source": request.source or None, "plan": plan, "dest": dest, "mode": mode}
        fields["allow_loss"] = switches.get("allow_loss") or None
        body, attachments = plans.body_of(**fields), []
        if len(body) > min(self.greeting["max_body_bytes"], _MAX_UNSPLIT_BYTES):
            attachments = plans.take_attachments(plan)
            body = self._fitting(plans.body_of(**fields))

        def submit(submission: str, wait_s: int, patience_s: float | None) -> Report:
            route = f"jobs/{submission}"
            return self.connection.call("PUT", route, body, patience_s=patience_s, wait=wait_s)

        def attach(submission: str) -> None:
            for chunk in attachments:
                self.connection.call("PUT", f"jobs/{submission}/attachments", chunk)

        return submitted(self, attach, submit, not request.detach, open_result)

    @contextlib.contextmanager
    def temporary_result(
        self, request: JobRequest, temp_store: Location | None, progress: bool | None
    ) -> Iterator[RemoteStore]:
        if temp_store is not None:
            raise RequestRefused(
                f"{self} chooses where results pass through\n  Leave out temp_store."
            )
        job, is_kept = self.start(request, None, str), False
        try:
            job.wait(progress)
            store = self.pinned(self.locate(job.dest), job.id)
            assert isinstance(store, RemoteStore), "a temporary result is no repository"
            yield store
        except ConnectionFailed:
            is_kept = True  # Until the result expires, the job's id opens it.
            raise
        finally:
            if not is_kept:
                # Python waits for this thread as it ends, and so leaves nothing behind.
                with contextlib.suppress(RuntimeError):
                    threading.Thread(target=self._discard, args=(job.dest,), daemon=False).start()

    def stage(self, request: JobRequest, folder: str, progress: bool | None) -> None:
        # The budget of memory is for this machine's copying.
        request = dataclasses.replace(
            request, node_options={**request.node_options, "memory": None}
        )
        with self.temporary_result(request, None, progress) as result:
            try:
                if os.path.lexists(folder):  # An earlier download may be of another request.
                    shutil.rmtree(folder)
                result.copy_to(Path(folder))
            except BaseException as error:
                shutil.rmtree(folder, ignore_errors=True)  # No later call resumes a download.
                if isinstance(error, OSError):
                    raise GridshiftError(f"cannot write {folder}: {error}") from error
                raise

    def _discard(self, dest: str) -> None:
        with contextlib.suppress(Rejected, GridshiftError):
            body = plans.body_of(dest=dest)
            self.connection.call("POST", "results/delete", body, patience_s=_PATIENCE_TO_TIDY_S)

    def status(self, job: str | None = None) -> Report:
        if job is not None and not re.fullmatch("[0-9a-fA-F]{1,16}", str(job)):
            raise UnknownName("a job's id has 16 hexadecimal digits\n  jobs() lists yours.")
        if job is not None:
            return self._call("GET", f"jobs/{job}")
        status = self._call("GET", "status")
        return status | {"page": status["page"] and f"{self}/{status['page']}"}

    def follow(self, job: str, open_result: Opener) -> RemoteJob:
        return RemoteJob(self, self.status(job) | {"submission": None}, open_result)

    def delete(self, location: str, force: bool) -> Report:
        if force:
            raise RequestRefused(f"force=True deletes from this machine, and not on {self}")
        if (version := self._version_of(location)) is None:
            return {"deleted": False, "other_files_kept": False}
        report = self._call("POST", "results/delete", plans.body_of(dest=location, version=version))
        # If the first answer was lost, the repeated call has found nothing left to delete.
        return report | {"deleted": report["deleted"] or self._version_of(location) is None}

    def share(self, location: str, readers: Sequence[str]) -> None:
        if (version := self._version_of(location)) is None:
            raise RequestRefused(f"{location} on {self} holds no result")
        body = plans.body_of(dest=location, version=version, readers=readers)
        self._call("POST", "results/share", body)

    def _version_of(self, location: str) -> str | None:
        """Names what is at `location` now, so that a repeated call spares any later result."""
        found = self._call("POST", "results/identify", plans.body_of(dest=location))
        version: str | None = found["version"]
        return version

    def _check(self, request: JobRequest) -> None:
        """Refuses what only a client on the cluster's own machines can ask for."""
        for name, value in {**request.node_options, "trace": request.trace}.items():
            if value is not None:
                raise RequestRefused(f"`{name}` cannot be used with {self}\n  Leave it out.")

    def _fitting(self, body: bytes) -> bytes:
        """Refuses a body that is too long. The server would cut it off before it could say so."""
        if len(body) > (limit := self.greeting["max_body_bytes"]):
            raise RequestRefused(
                f"this request takes {size(len(body))}, and {self} accepts {size(limit)}\n"
                "  Store its large coordinates or indexers on the cluster, or select less."
            )
        return body

    def _call(self, method: str, route: str, body: bytes | None = None) -> Report:
        with as_errors():
            return self.connection.call(method, route, body)


class _Identity:
    """All of a connection but its token."""

    def __init__(self, connection: Connection, user: str) -> None:
        self.url, self.user = connection.url, user
        self._fingerprint, self._patience_s = connection.fingerprint, connection.patience_s
        self.key = self.url, user, self._fingerprint
        """A forwarded port may lead to another cluster each day, so the address is not enough."""
        self._token_digest = connection.token.digest(self.url)

    def connect(self) -> Connection:
        """Uses the environment's token, but only the same one: another is another cluster's."""
        with contextlib.suppress(RequestRefused):
            token = Token(os.environ.get(TOKEN_VARIABLE))
            if token.digest(self.url) == self._token_digest:
                return Connection(self.url, token, self._fingerprint, self._patience_s)
        raise RequestRefused(
            f"this was pickled without its token for {self.url}\n"
            f"  Connect as {self.user} in this process too, or set {TOKEN_VARIABLE} to that token."
        )
