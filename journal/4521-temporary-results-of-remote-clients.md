# 4521: Temporary results of remote clients

Subsystem: Scheduling and sharing a cluster

## The problem

`compute` on a cluster is a job into a hidden DEST, which Python chooses, locks and removes. A remote client has no folder, may have no grant to write, and may never come back.

## Options

| Where | |
|---|---|
| The nodes' memory or scratch | A second commit protocol, and the result is lost with a node. |
| The user's granted folder | Users who may only read could not `compute`, and leftovers would land among their results. |
| A folder in CLUSTER | Chosen. Every node can write it, no grant covers it, and the job is an ordinary one: caches, precomputed statistics and recovery need no change. |

## The choice

- **The place is a function of the user and the job's id.** The policy lets a token write exactly that place, and the coordinator only for the job with that id. So no flag travels in the submission or the job's record,
  and a repeated call names the same place.
- **The account is a listing.** An empty file `JOB.BYTES` is written before the claim and removed after the last file. The coordinator keeps nothing in memory, so a failover has nothing to recover.
- **The bytes are the plan's,** before compression, with the files of earlier stages. That is known before the job starts, and a job is never stopped halfway for its size.
- **Age is told by the store's clock,** against the lease, as for the jobs' records. A timer in the coordinator would begin again with each failover, and a node's clock may be wrong.
- **A reader rewrites `JOB.used`** at most once a minute on each node, and does not call the coordinator. Opening records nothing: for a small result the client's deletion follows at once, and the record would arrive after it.
- **A name is never used again,** so the folder is simply removed, the claim first. The careful deletion of a DEST would only cost requests.

Two races were found by reading. A sweep lists the open jobs *before* the records, since a long job renews its record just before it ends. And a failed job's result is removed only after its ending is recorded, and by that ending:
a coordinator that was paused may have failed a job that its successor has reported as committed.
