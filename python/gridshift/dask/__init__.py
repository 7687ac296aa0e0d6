"""Nodes beside the workers of a Dask cluster.

    client ──plugin──► scheduler ──► worker ──starts, restarts, stops──► node ◄══╗
       └───────── request, progress ─────────────────────────────────► node ◄══╝ frames

Dask supplies the machines and the processes' lives. No graph is built, and none of an array's
bytes passes through Python. `to_zarr(..., cluster=client)` needs nothing from here: call `up`
first only to choose the CLUSTER folder or the nodes' options.
"""

from gridshift.dask.launch import down, folder_for, up

__all__ = ["down", "folder_for", "up"]
