"""Which engine a call goes to."""

from __future__ import annotations

from typing import Any

from gridshift.engine.clusters import Cluster, NamedCluster
from gridshift.engine.command import Report, find_binary
from gridshift.engine.interface import Engine
from gridshift.engine.local import LocalEngine
from gridshift.errors import RequestRefused
from gridshift.locations import Location
from gridshift.stores import remote_of

connected: list[Engine] = []
"""The remote engines that this process has connected to, with the latest last."""


def on(cluster: Cluster) -> Engine:
    """The engine that reaches `cluster`."""
    remote = cluster.remote if isinstance(cluster, NamedCluster) else None
    return remote or LocalEngine(cluster)


def of(location: Location | None, cluster: Cluster = None) -> Engine:
    """The engine that `location` belongs to. Refuses a `cluster` that it does not reach.

    Any engine can answer what concerns no location, such as which reductions there are. A machine
    without one of its own asks the cluster that it has last connected to.
    """
    own, named = remote_of(location), on(cluster)
    if own is not None:
        if cluster is not None and named != own:
            raise RequestRefused(
                f"{location} is read by {own}, and so runs on no other cluster\n"
                "  Leave out `cluster`."
            )
        return own
    if location and named.is_remote:
        raise RequestRefused(
            f"{location} was opened on this machine, and so cannot run on {named}\n"
            "  Open it with the `source` method of that connection."
        )
    if not location and cluster is None and connected and find_binary() is None:
        return connected[-1]
    return named


def ask(
    query: str, location: str | None = None, *, plan: str | None = None, **options: Any
) -> Report:
    """`Engine.ask`, of the engine that `location` belongs to."""
    return of(location).ask(query, location, plan=plan, **options)
