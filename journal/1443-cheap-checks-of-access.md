# 1443: Checks of access are shared among nodes, and among the jobs that are open

Subsystem: Caches and reuse

Refines [1163](1163-every-chunk-is-checked-before-a-copy.md) and [782](bugs/782-a-hit-that-is-denied.md).

**Problem.** A cached answer, and each hit in the local cache, asks the store for one byte of every object. A leader did that alone, before it listed anything, and 16 at a time for up to 256 objects.
Behind a long job's requests, a copy of 365 objects took 11 to 17 s. On a busy day the long jobs' checks filled the store's server, so that planning took 3 to 7 s in place of 0.15.

| Option | |
|---|---|
| Remember an answer for some time | The leak stays for that time. |
| Stage the files while the check runs | The user can read staged files. |
| Each node remembers its objects | Not built. It needs memory for each object, and the same node for the same object. |
| **The gang shares the check**, beside the listing | Chosen. A copy from a bucket gets a node for every 64 inputs, up to 64 nodes. That copy then took 1.6 to 1.8 s. An hourly year needs a calculated 3 round trips on 64 nodes, in place of 137. |
| **An answer holds for every job that was submitted before it was asked for** | Chosen too. Such a job could have read the data itself at that moment, so nothing leaks. A job that is submitted after a denial always asks anew. Not measured by itself. |

The coordinator remembers, for 1,000 boxes of chunks, when the last attempt began that then read or checked them all. An attempt that skipped its check, went on from a checkpoint, or had a second leader proves nothing.
Selections with gaps, several inputs and tables of references are always checked. A node has at most 256 checks of copies in flight at each store, and the leader repeats the part of a node that fails.

**What remains.** A lone repeat still costs one request for each object, and these do not wait for their job's turn at the store.
