"""Deleting and sharing results."""

from __future__ import annotations

from gridshift import engine
from gridshift.boundary import warn
from gridshift.engine.clusters import Cluster
from gridshift.locations import Location
from gridshift.stores import StorageOptions


def delete(
    store: Location,
    *,
    force: bool = False,
    cluster: Cluster = None,
    storage_options: StorageOptions = None,
) -> bool:
    """Deletes a result, complete or not, and returns whether there was one.

    Files that no job wrote are kept, with a warning, and no link is followed. Calling it again
    finishes a deletion that was interrupted.

    Parameters
    ----------
    force
        Whether to delete damaged files too, and whatever another program has put in the place of
        the result's files. This process then deletes it, and no cluster.
    cluster
        The cluster that is to delete it, which refuses while one of its jobs uses the result.
        None uses the latest `gridshift.Client`. Without one this process deletes it, and a job
        that still writes the result fails.
    """
    deleter = engine.on(cluster)
    report = deleter.delete(location := deleter.locate(store, storage_options), force)
    if report["other_files_kept"]:
        warn(f"{location} holds other files, which are kept")
    return bool(report["deleted"])


def share(store: Location, *readers: str, cluster: Cluster = None) -> None:
    """Says which other accounts may read a result that a shared cluster wrote for you.

    Parameters
    ----------
    readers
        Accounts, "group:NAME" or "everyone". They replace any earlier ones, so with none the
        result is private again.
    cluster
        The cluster that wrote it. None uses the latest `gridshift.Client`.
    """
    writer = engine.on(cluster)
    writer.share(writer.locate(store), readers)
