"""What `cluster=` may be."""

from __future__ import annotations

import os
import sys
from typing import TYPE_CHECKING, TypeAlias

from gridshift.errors import RequestRefused
from gridshift.locations import Location, absolute

if TYPE_CHECKING:
    from distributed import Client

Cluster: TypeAlias = "Location | Client | None"
"""The folder of a running cluster, a Dask client, or None for nodes of the job's own."""


def cluster_folder(cluster: Cluster, dest: Location) -> str | None:
    """The CLUSTER of the command line that `cluster` stands for, in a job that writes `dest`."""
    if cluster is None:
        return None
    if isinstance(cluster, str | os.PathLike):
        return absolute(cluster)
    # Dask is optional, and whoever holds a client has imported it.
    if (distributed := sys.modules.get("distributed")) and isinstance(cluster, distributed.Client):
        from gridshift.dask import folder_for

        return folder_for(cluster, absolute(dest))
    raise RequestRefused(
        f"cannot run on a {type(cluster).__name__}\n"
        "  Pass a Dask Client, the folder of a cluster that `gridshift up` started, or None."
    )
