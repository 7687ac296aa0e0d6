"""Icechunk repositories as Icechunk's own package sees them."""

import contextlib
import datetime

import xarray as xr


def repository(path):
    import icechunk

    icechunk.set_logs_filter("error")
    return icechunk.Repository.open(icechunk.local_filesystem_storage(str(path)))


def snapshots(path) -> list[str]:
    """The ids on the main branch, oldest first, without that of the first, empty snapshot."""
    return [snapshot.id for snapshot in repository(path).ancestry(branch="main")][-2::-1]


def read(path, snapshot=None, **options) -> xr.Dataset:
    version = {"snapshot_id": snapshot} if snapshot else {"branch": "main"}
    store = repository(path).readonly_session(**version).store
    return xr.open_zarr(store, consolidated=False, chunks=None, **options).load()


def expire(path, collect=True):
    """Expires all snapshots but the newest, and removes the files that only those have named."""
    now = datetime.datetime.now(datetime.UTC)
    assert repository(path).expire_snapshots(now)
    if collect:
        repository(path).garbage_collect(now)


@contextlib.contextmanager
def commit(path):
    """The store of a session, which is committed at the end of the block."""
    session = repository(path).writable_session("main")
    yield session.store
    session.commit("by another program")
