"""What `cluster=` may be."""

from __future__ import annotations

import os
import sys
from typing import TYPE_CHECKING, ClassVar, TypeAlias, TypeGuard

from gridshift.errors import RequestRefused
from gridshift.locations import Location, absolute

if TYPE_CHECKING:
    from distributed import Client

    from gridshift.engine.interface import Engine

Cluster: TypeAlias = "NamedCluster | Location | Client | None"
"""A `gridshift.Client` or its folder, a Dask client, or None for the default."""


class NamedCluster:
    """What a job needs to know of a `gridshift.Client`."""

    _defaults: ClassVar[list[NamedCluster]] = []
    """The open clients. Jobs run on the last, or else on nodes of their own."""
    remote: Engine | None = None
    """The engine of a cluster that is reached by its address, and not by its folder."""

    def __init__(self, folder: str, temp_store: Location | None) -> None:
        self.folder, self.temp_store = folder, temp_store


def or_default(cluster: Cluster) -> Cluster:
    """`cluster`, or for None the default client if there is one."""
    return NamedCluster._defaults[-1] if cluster is None and NamedCluster._defaults else cluster


def _is_dask_client(cluster: Cluster) -> TypeGuard[Client]:
    # Dask is optional, and whoever holds a client has imported it.
    return "distributed" in sys.modules and isinstance(cluster, sys.modules["distributed"].Client)


def running_cluster_folder(cluster: Cluster) -> str | None:
    """Like `cluster_folder`, but starts no nodes: a Dask cluster that has none gives None."""
    if _is_dask_client(cluster):
        from gridshift.dask.launch import running_folder

        return running_folder(cluster)
    return cluster_folder(cluster, os.curdir)


def cluster_folder(cluster: Cluster, dest: Location) -> str | None:
    """The CLUSTER of the command line that `cluster` stands for, in a job that writes `dest`."""
    if (cluster := or_default(cluster)) is None:
        return None
    if isinstance(cluster, NamedCluster):
        if cluster.remote:
            raise RequestRefused(f"this cannot be done on {cluster.remote} yet")
        return cluster.folder
    if isinstance(cluster, str | os.PathLike):
        return absolute(cluster)
    if _is_dask_client(cluster):
        from gridshift.dask import folder_for

        return folder_for(cluster, absolute(dest))
    raise RequestRefused(
        f"cannot run on a {type(cluster).__name__}\n"
        "  Pass a gridshift.Client, a Dask Client, the folder of a cluster, or None."
    )
