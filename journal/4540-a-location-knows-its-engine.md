# 4540: A location knows its engine

Subsystem: The Python client and the command line

**The problem.** The package ran its binary from many places, resolved every path on its own machine, and read DEST itself. A client on a laptop can do none of that.
The worst failure would be silent: `/archive/era.zarr` may exist on the laptop too, with other data.

| How a call finds its cluster | |
|---|---|
| A default client, as Dask has | Rejected. The meaning of a path would depend on which cell of a notebook ran last. |
| `cluster=` at `compute` | Too late: `source`, `sel` and `repr` already ask the engine. |
| A second set of lazy classes | Two copies of the whole API. |
| Sending command lines | The server would parse a client's flags, some of which name its own files. |
| **The location carries it** | Chosen. `Address` was already a `str` with the credentials of its bucket, and every operation on two arrays merges their addresses in one function. That function now also refuses two places. |

`Engine` has typed methods, and `LocalEngine` and `RemoteEngine` implement them. The lazy arrays, `Client`, `Job`, the reader of results and the NetCDF writer are shared.
The weak spot is that any operation on a string drops the mark. So what only the binary can do refuses a marked address, and the test's client ends if its disk is asked for a path of the cluster.

Some questions have no location: the list of reductions, the spelling of units, gaps between dates. The local binary answers them, or without one the cluster that was connected last.

**Round trips.** A local reader checks the claim and the next revision after each read, which would triple the wait for a chunk. The server checks a version instead, and opening brings all documents and a small result in one answer.
A cached question takes seven round trips: TCP, TLS, the greeting, `describe`, `schema`, the job with its wait, and `open`. The temporary result is deleted by another thread.
At 50 ms that was 0.77 and 0.83 s, with a development build on an overloaded machine (`bench/sharing/remote.py`). There each question also cost the nodes 0.10 to 0.15 s of processor time, so a hundred users who ask every ten seconds take about one core.

**NetCDF.** The writer could have read the remote result through zarr, with no copy on the disk. It would then compress everything again, and give other bytes than a local client.
So the staged result is downloaded. Its keys come from its metadata and not from a listing, which would pass over a lost chunk.
The API gives no records of inputs ([3841](3841-a-series-records-the-versions-of-its-inputs.md)), so a series is written in one request, or continued by its name.

**The wheel** of pure Python is the Linux wheel without its binary. A second build backend would have needed a second `pyproject.toml`.
