"""Stores that last no longer than Python: a result of `compute`, or a copy of an xarray object.

Each store has a lock file, which its Python holds. So a later Python can tell the stores that a
killed one left, and removes them (journals 413 and 684).
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import secrets
import socket
import tempfile
from collections.abc import Iterator
from glob import escape, glob
from pathlib import Path
from typing import IO

import psutil

from gridshift import engine, stores
from gridshift.boundary import warn
from gridshift.engine.clusters import Cluster, running_cluster_folder
from gridshift.engine.units import size
from gridshift.errors import AccessDenied, GridshiftError, RequestRefused, StoreFailed, UnknownName
from gridshift.locations import Location, absolute
from gridshift.manage import delete

_LOCK = ".lock"


def check_fits_memory(result_bytes: int) -> None:
    """Refuses a result that could not be loaded, before any time is spent on it."""
    if result_bytes > (free_bytes := psutil.virtual_memory().available):
        raise RequestRefused(
            f"the result takes {size(result_bytes)}, and {size(free_bytes)} of memory is free\n"
            "  Reduce it or select less, or store it with to_zarr."
        )


class _Store:
    """A temporary store of this process."""

    def __init__(self, location: str) -> None:
        self.location, self._pid = location, os.getpid()
        self.jobs: list[tuple[str, str]] = []
        """The cluster and the id of each job that reads the store, and may outlive Python."""
        self._lock: IO[str] | None = None
        with contextlib.suppress(OSError):  # A folder may be one that only the nodes can write.
            if "://" in location:
                os.makedirs(os.path.dirname(_lock_path(location)), 0o700, exist_ok=True)
            self._lock = open(_lock_path(location), "x+", opener=_private)  # noqa: SIM115
            _lock(self._lock, waits=True)
            self._note(socket.gethostname())

    def _note(self, line: object) -> None:
        if self._lock is not None:
            print(json.dumps(line), file=self._lock, flush=True)

    def add_job(self, cluster: str, job: str) -> None:
        self.jobs.append((cluster, job))
        self._note((cluster, job))

    def _all_jobs(self) -> set[tuple[str, str]]:
        """With those that a fork has submitted, which are only in the lock file."""
        jobs = set(self.jobs)
        if self._lock is not None:
            with contextlib.suppress(OSError, ValueError):
                self._lock.seek(0)
                notes = map(json.loads, self._lock)
                jobs.update((note[0], note[1]) for note in notes if isinstance(note, list))
        return jobs

    def close(self, cluster: Cluster) -> None:
        if os.getpid() != self._pid:
            return  # The store is the parent's.
        with self._lock or contextlib.nullcontext():
            if any(_may_be_open(*job) for job in self._all_jobs()):
                warn(f"{self.location} is kept for a job that reads it")
                return
            try:
                _remove(self.location, cluster)
            except GridshiftError as error:
                warn(f"cannot remove {self.location}: {error}")


_open_stores: set[_Store] = set()


@contextlib.contextmanager
def temporary_store(folder: Location | None, cluster: Cluster) -> Iterator[str]:
    """A new location in `folder`, which is removed afterwards."""
    engine.binary()  # Without an engine, nothing could read or write the store.
    is_private = folder is None and cluster is None
    folder = absolute(folder or (tempfile.gettempdir() if is_private else _folder_for(cluster)))
    prefix = f"{folder.rstrip('/')}/.gridshift-"
    start = _lock_path(prefix).removesuffix(_LOCK)
    for lock in glob(f"{escape(start)}{'[0-9a-f]' * 16}.zarr{_LOCK}"):
        with contextlib.suppress(OSError, ValueError, GridshiftError):
            _remove_if_abandoned(prefix + lock.removeprefix(start).removesuffix(_LOCK), cluster)
    _open_stores.add(store := _Store(f"{prefix}{secrets.token_hex(8)}.zarr"))
    try:
        if is_private:
            os.mkdir(store.location, 0o700)
        yield store.location
    except (AccessDenied, StoreFailed) as error:
        error.add_note(f"  The result is passed through {folder}. temp_store= chooses another.")
        raise
    finally:
        _open_stores.remove(store)
        store.close(cluster)


def _folder_for(cluster: Cluster) -> str:
    """The current folder, since nodes seldom share a temporary one.

    If `cluster` does not let this process's token write there, a folder where it does.
    """
    here, granted = os.getcwd(), []
    if os.environ.get("GRIDSHIFT_TOKEN") and (folder := running_cluster_folder(cluster)):
        with contextlib.suppress(GridshiftError):  # A bucket may hide its policy.
            policy = engine.call("allow", folder)
            granted = policy["write"].get(policy["token_holder"], [])
    return here if not granted or any(map(Path(here).is_relative_to, granted)) else granted[0]


def keep_sources(request: str, cluster: str, job: str) -> None:
    """Keeps the temporary stores that `request` names until its `job` on `cluster` has ended."""
    for store in _open_stores.copy():
        if os.path.basename(store.location) in request:
            store.add_job(cluster, job)


def _lock_path(location: str) -> str:
    """Beside the store. A bucket has no locks, so for one there it is in the account's cache."""
    if "://" not in location:
        return location + _LOCK
    folder, name = location.rsplit("/", 1)
    cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return f"{cache}/gridshift/{hashlib.sha256(folder.encode()).hexdigest()[:16]}{name}{_LOCK}"


def _lock(file: IO[str], waits: bool) -> None:
    import fcntl  # Only Unix has it, and so does any machine that has the binary.

    fcntl.flock(file, fcntl.LOCK_EX | (0 if waits else fcntl.LOCK_NB))


def _private(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_APPEND | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)


def _remove_if_abandoned(location: str, cluster: Cluster) -> None:
    """Takes only this account's stores from this machine, since not all mounts share locks."""
    if os.lstat(lock_path := _lock_path(location)).st_uid != os.geteuid():
        return
    with open(lock_path, "r+", opener=_private) as lock:
        _lock(lock, waits=False)
        host, *jobs = map(json.loads, lock)
        if host == socket.gethostname() and not any(_may_be_open(*job) for job in jobs):
            _remove(location, cluster)


def _may_be_open(cluster: str, job: str) -> bool:
    try:
        state = engine.call("status", cluster, job, "--patience=2s")["state"]
    except GridshiftError as error:
        is_gone = "://" not in cluster and not os.path.exists(cluster)
        return not is_gone and not isinstance(error, UnknownName)
    except RuntimeError:
        return True  # Some versions of Python start no thread as they exit.
    return state in ("queued", "running")


def _remove(location: str, cluster: Cluster) -> None:
    if not stores.answers(location):
        raise StoreFailed("its store does not answer. A later call that writes there removes it")
    try:
        stores.remove(location)
    except FileNotFoundError:
        pass
    except OSError:
        # The files may be the nodes', and not this account's.
        delete(location, cluster=cluster)
    with contextlib.suppress(OSError):
        os.remove(_lock_path(location))
