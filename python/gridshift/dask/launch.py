"""Runs at the Dask client: installs the worker plugin, and waits for the nodes."""

from __future__ import annotations

import contextlib
import posixpath
import socket
import sys
import time
from collections import Counter
from typing import Any

import dask
from distributed import Client, Lock, Worker

from gridshift import engine
from gridshift.dask.cleanup import cleanup_plugin
from gridshift.dask.plugin import NAME, NodePlugin, NodeState
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.locations import Location, absolute

# The name under which the scheduler keeps the CLUSTER folder, so that all its clients use the same
# nodes. It is a published dataset, which survives `client.restart()` as the plugin does.
_FOLDER = "gridshift-cluster"
_HIDDEN_PREFIX = ".gridshift-"
_JOIN_TIMEOUT_S = 20
_CREDENTIALS_ADVICE = "\n  The workers need GRIDSHIFT_STORES, AWS_*, GOOGLE_* or AZURE_* too."


def up(client: Client, cluster: Location, *, workers: int = 1, **node_options: object) -> str:
    """Starts a node beside each worker, present and future, and returns when they are ready.

    Parameters
    ----------
    cluster
        A folder that the workers and this process share, or a URL in a bucket.
    workers
        Wait until Dask has at least this many.
    **node_options
        Those of `gridshift node`, such as `scratch_budget="100GiB"`. Memory, threads and the
        scratch folder are otherwise the worker's.

    Returns
    -------
    The CLUSTER of the command line.
    """
    folder = absolute(cluster)
    _wait_for_workers(client, workers)
    _require_package(client)
    running = running_folder(client)
    if running is not None:
        _require_replaceable(running, folder)
    earlier = next(iter(_node_states(client).values()), None)
    launch = engine.call("up", folder, "--on=manual", *engine.flags(node_options))
    try:
        _start_nodes(client, folder, launch["command"][1:])
    except BaseException:
        _remove_plugin(client)
        if running is not None and earlier is not None:
            with contextlib.suppress(GridshiftError):
                _start_nodes(client, running, earlier.arguments)
        raise
    return folder


def _require_replaceable(running: str, folder: str) -> None:
    """Refuses to stop another CLUSTER's nodes, unless they were started unasked, and are idle."""
    if posixpath.realpath(running) == posixpath.realpath(folder):
        return
    if posixpath.basename(running).startswith(_HIDDEN_PREFIX):
        jobs = engine.call("status", running)["jobs"]
        if all(job["state"] in ("committed", "failed", "cancelled") for job in jobs):
            return
    raise RequestRefused(
        f"the workers already run the nodes of {running}\n"
        "  Use that CLUSTER, or stop it first with `gridshift down`."
    )


def _start_nodes(client: Client, folder: str, arguments: list[str]) -> None:
    """Replaces any nodes that the workers have."""
    hosts = client.run(lambda: socket.gethostname(), on_error="ignore")
    client.register_plugin(NodePlugin(arguments, Counter(hosts.values())))
    _wait_for_nodes(client, folder)
    client.publish_dataset(folder, name=_FOLDER, override=True)


def down(client: Client) -> None:
    """Stops the nodes, and leaves the workers. Unfinished jobs resume after the next `up`."""
    _remove_plugin(client)


def running_folder(client: Client) -> str | None:
    """The CLUSTER of the client's nodes, if it has any that answer."""
    folder: str | None = client.get_dataset(_FOLDER, default=None)
    some_run = any(node.pid for node in _node_states(client).values())
    return folder if folder is not None and some_run and _answers(folder) else None


def folder_for(client: Client, dest: str) -> str:
    """The CLUSTER of the client's nodes, which are started if there are none.

    Unless Dask's configuration names a folder in `gridshift.cluster`, it goes beside DEST: the
    one place that every worker is known to need. There it lasts as long as the scheduler.
    """
    with Lock(NAME, scheduler_rpc=client.scheduler, loop=client.loop):
        if (running := running_folder(client)) is not None:
            return running
        folder: str | None = client.get_dataset(_FOLDER, default=None)
        if chosen := dask.config.get("gridshift.cluster", None):
            return up(client, folder or chosen)
        name = f"{_HIDDEN_PREFIX}{client.scheduler_info()['id']}"
        if folder is not None and posixpath.basename(folder) != name:
            return up(client, folder)
        # An earlier folder is used again, since it may hold unfinished jobs. But it lay beside a
        # DEST, and may have been removed with that.
        if folder is None or ("://" not in folder and not posixpath.exists(folder)):
            folder = _beside(dest, name)
            client.register_plugin(cleanup_plugin(folder, NAME))
        return up(client, folder)


def _beside(dest: str, name: str) -> str:
    parent = posixpath.dirname(dest.rstrip("/"))
    if parent.endswith(":"):
        raise RequestRefused(
            f"there is no room for the nodes' CLUSTER beside {dest}\n"
            "  Write to a folder in the bucket, or call gridshift.dask.up first."
        )
    return posixpath.join(parent, name)


def _wait_for_workers(client: Client, workers: int) -> None:
    try:
        client.wait_for_workers(workers, timeout=2)
    except TimeoutError:
        # They may be in a batch queue, so this wait has no limit.
        print(f"waiting until Dask has {workers} or more workers", file=sys.stderr)
        client.wait_for_workers(workers)


def _require_package(client: Client) -> None:
    """Checks the workers' installation. A plugin that fails to unpickle breaks future workers."""

    # Nested, so that it is pickled by value and runs where this package is missing.
    def problem() -> str | None:
        try:
            from gridshift.engine import binary

            binary()
        except Exception as error:
            return str(error).splitlines()[0]
        return None

    problems = {worker: found for worker, found in client.run(problem).items() if found}
    if problems:
        worker, found = min(problems.items())
        raise RequestRefused(
            f"{len(problems)} of the Dask workers cannot run Gridshift, such as {worker}: {found}\n"
            "  Install it in the workers' environment: pip install 'gridshift[dask]'"
        )


def _wait_for_nodes(client: Client, folder: str) -> None:
    deadline = time.monotonic() + _JOIN_TIMEOUT_S
    while True:
        nodes = _node_states(client)
        for worker, node in nodes.items():
            if node.error:
                advice = _CREDENTIALS_ADVICE if "://" in folder else ""
                raise GridshiftError(
                    f"the node beside {worker} did not start: {node.error}{advice}"
                )
        try:
            members = engine.call("status", folder, "--patience=200ms")["nodes"]
            joined = {(member["host"], member["pid"]) for member in members}
            absent = [name for name, node in nodes.items() if (node.host, node.pid) not in joined]
            if not absent:
                return
            problem = f"{len(absent)} are missing, such as the one beside {absent[0]}"
        except GridshiftError as error:
            problem = str(error)
        if time.monotonic() > deadline:
            raise GridshiftError(
                f"the nodes did not all join within {_JOIN_TIMEOUT_S} s: {problem}\n"
                "  The workers' machines must reach each other, and be reached from here, on any "
                "port.\n  client.get_worker_logs() has the nodes' logs."
            )
        time.sleep(0.05)


def _node_states(client: Client) -> dict[str, NodeState]:
    def state(dask_worker: Worker) -> NodeState | None:
        plugin: Any = dask_worker.plugins.get(NAME)
        return plugin.state() if plugin else None

    # A worker that is just arriving or leaving is not waited for.
    states = client.run(state, on_error="ignore")
    return {worker: node for worker, node in states.items() if node}


def _answers(folder: str) -> bool:
    try:
        engine.call("status", folder)
    except GridshiftError:
        return False
    return True


def _remove_plugin(client: Client) -> None:
    client.publish_dataset(None, name=_FOLDER, override=True)
    with contextlib.suppress(ValueError):  # It was not there.
        client.unregister_worker_plugin(NAME)
