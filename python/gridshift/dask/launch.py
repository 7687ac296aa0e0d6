"""Runs at the Dask client: installs the worker plugin, and waits for the nodes."""

from __future__ import annotations

import contextlib
import json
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
_LAUNCH = "gridshift-launch"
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
    return _up(client, absolute(cluster), workers, engine.flags(node_options))


def _up(client: Client, folder: str, workers: int, flags: list[str]) -> str:
    _wait_for_workers(client, workers)
    _require_package(client)
    running = running_folder(client)
    if running is not None:
        _require_replaceable(running, folder)
    earlier = _last_launch(client)
    command = engine.call("up", folder, "--on=manual", *flags)["command"]
    try:
        _start_nodes(client, folder, {"flags": flags, "arguments": command[1:]})
    except BaseException:
        _remove_plugin(client)
        if running is not None and earlier:
            with contextlib.suppress(GridshiftError):
                _start_nodes(client, running, earlier)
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


def _last_launch(client: Client) -> dict[str, list[str]]:
    """The `flags` of the last `up`, and the `arguments` of its nodes. Empty after `down`."""
    launch: dict[str, list[str]] = json.loads(client.get_dataset(_LAUNCH, default="{}"))
    return launch if client.get_dataset(_FOLDER, default=None) else {}


def _start_nodes(client: Client, folder: str, launch: dict[str, list[str]]) -> None:
    """Replaces any nodes that the workers have."""
    hosts = client.run(lambda: socket.gethostname(), on_error="ignore")
    client.register_plugin(NodePlugin(launch["arguments"], Counter(hosts.values())))
    _wait_for_nodes(client, folder)
    client.publish_dataset(json.dumps(launch), name=_LAUNCH, override=True)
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
        flags = _last_launch(client).get("flags", [])
        if chosen := dask.config.get("gridshift.cluster", None):
            return _up(client, folder or chosen, 1, flags)
        name = f"{_HIDDEN_PREFIX}{client.scheduler_info()['id']}"
        if folder is not None and posixpath.basename(folder) != name:
            return _up(client, folder, 1, flags)
        # An earlier folder is used again, since it may hold unfinished jobs. But it lay beside a
        # DEST, and may have been removed with that.
        if folder is None or ("://" not in folder and not posixpath.exists(folder)):
            folder = _beside(dest, name)
            client.register_plugin(cleanup_plugin(folder, NAME))
        return _up(client, folder, 1, flags)


def _beside(dest: str, name: str) -> str:
    parent = posixpath.dirname(dest.rstrip("/"))
    # DEST has yet to be checked, and may lie inside its source or another result.
    stores = [outer for outer in _folders_above(dest) if _is_store(outer)]
    parent = posixpath.dirname(stores[0]) if stores else parent
    if parent.endswith(":"):
        raise RequestRefused(
            f"there is no room for the nodes' CLUSTER beside {dest}\n"
            "  Write to a folder in the bucket, or call gridshift.dask.up first."
        )
    return posixpath.join(parent, name)


def _folders_above(location: str) -> list[str]:
    """Outermost first, without a root or a bucket."""
    names = location.rstrip("/").split("/")
    return ["/".join(names[:end]) for end in range(4 if "://" in location else 2, len(names))]


def _is_store(folder: str) -> bool:
    is_group = any(posixpath.exists(f"{folder}/{name}") for name in ("zarr.json", ".zgroup"))
    return is_group or folder.endswith((".zarr", ".icechunk"))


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
