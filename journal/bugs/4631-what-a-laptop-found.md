# 4631: What a test of the remote client found

Subsystem: The Python client and the command line

The client was used as its documents say: from a clean installation of the pure wheel, through nginx, against two clusters with other data at one path, and while nodes were killed.

| Fault | Cause | Now |
|---|---|---|
| A local `Job.result()` gave the values of a later update, even of another request | It asked only whether the job had run under the claim, and made an exception for overwrites | Any later revision raises `ResultReplaced`, as it did remotely. A repository still gives the job's snapshot. |
| During a remote overwrite, and for good after a cancelled one, the old result did not open | `verify` took it for an unfinished update. A third of a reader's tries failed beside a loop of overwrites | Only an update says that the result is out of date. |
| `compute` of a million cells raised `ClusterBusy` beside a running job | A node paces a user for up to two minutes, and the client gave up on a 429 after 30 s. Every 429 passes by itself | A 429 has the same patience as a cut. |
| A job of 1 to 12 MB could not pass nginx's default limit, and a 413 was called "no node" | Operands were split only beyond the node's own limit | They are split beyond 1 MiB. A query with a long indexer still needs a higher limit, and says so. |
| An interrupted `to_netcdf` left a hidden folder, which no later call would use | Only an `OSError` removed it | Any error does, once no thread can write there. |
| Ctrl-C during a submission, with no network, did not say that the job might run | The failure to withdraw was suppressed | The interrupt has a note. |

By reading: a call with a body waited 330 s on a connection that had died during a sleep, since TCP keep-alive begins after two hours. It now begins after 15 s.

**What held.** Fourteen kinds of result replaced each other in a folder and a bucket, and eleven in a repository: other variables, chunks, layouts, formats and packing. Each time the files, or in the repository the values, were those of a fresh run.
In 93 overwrites and updates with 61 killed nodes, four readers (remote, partial, local, and a job) never saw a mixture, a fill value or an outdated result.
Over 60 requests and 20 studies agreed with a local client or with xarray, and none asked the client's disk for a path of the cluster.

**A wrong guess.** An `Address` equals any string with its text, so a cache or a merge might have confused two clusters. In 36 ways to combine two arrays, each was refused or read the right one.

**Left as it is.** After Ctrl-C with no network, Dask's threads keep Python from ending until their patience does, or a second Ctrl-C.
