# 4541: A remote call is repeated until a node has answered it

Subsystem: The Python client and the command line

**The problem.** Between a laptop and a cluster lie Wi-Fi, proxies and a lid. zarr reads an absent chunk as the fill value, so any error that passes for "absent" is a plausible wrong number.

| Case | Rule |
|---|---|
| A proxy answers 404, 204 or 200 | Only an answer with the header `Gridshift-Api` counts. A node's 404 raises too. The store returns "absent" only for a document, or a chunk that a partial result lacked when it was opened. |
| A body ends early | A file must have a length and reach it. JSON must parse. |
| A chunk takes longer than the link lasts | The download goes on with `Range`, and getting further renews its patience. A proxy that ignores `Range` makes it start again. |
| The answer to a submission is lost | The client has chosen the id, so the repeat is the same submission. |
| Ctrl-C comes before that answer | The submission is repeated, since only its answer says which job it has joined, and then withdrawn. |
| The answer to a delete is lost | The repeat names a version, and so spares a later result. |
| The lid was closed | Connections that have been idle for 30 s by the wall clock are dropped. One attempt uses at most a minute of patience. |

urllib3 does the pooling, the pinning and the proxies. Its `Retry` counts attempts and not time, and cannot resume a body, so the loop is ours.
zarr's reads run in daemon threads: with `asyncio.to_thread`, Python could not end while one waited for the network.

**The token** is in an object that cannot be pickled. A pickle holds the address, the user and a salted hash. It uses a connection of the process that loads it, or `GRIDSHIFT_TOKEN` if the hash matches.
Without that check, one cluster's token would be sent to another.

**A wrong guess.** The first test cut the link after every 200 kB, and never ended: the schema of a curvilinear grid takes 2 MB, and only files are resumed. A JSON answer must still fit between two cuts.

**Windows is imitated,** in `tests/support/clients/not_unix.py`. It has no `flock`, but a file that is open cannot be removed there, which serves as the lock of a NetCDF export. Nothing has run on Windows or macOS.
