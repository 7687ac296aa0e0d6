# 1621: Large literals are stored with the job

Subsystem: Plans and the planner

**The problem.** A literal lay in the request, in the job's record, in the coordinator's memory and in every task. So it was limited to 4 MB, or 750 kB with a token, and three masks at a quarter of a degree were refused (136).

| Option | Against it |
|---|---|
| Python writes a temporary Zarr store, and the plan scans it | A user with a token needs a folder that the policy lets the nodes read. Its random name enters the request's hash, so nothing resumes. A saved plan is not whole. |
| Raise the limits | The coordinator's quota, and 600 copies in each attempt. |
| A store of blobs for the whole cluster, by hash | Somebody must count references to them. |
| **Chunks in the job's folder in CLUSTER, sent through the coordinator** | A request that is repeated sends them again. |

**The choice.** A literal of over 128 kB is cut into chunks of 512 KiB, which fit a token's message. The request has only their SHA-256 hashes. The client already chooses the job's id, so it sends each chunk under that id first.
The coordinator names the file by the hash that it computes itself, which makes a repeated or late call harmless, and lets nobody replace another's data. Readers check the hash again.

The files lie beside the job's tables of references, and go with them: when the job ends, or after a day without a record. The client has them removed if its submission is refused or joins another job.
The coordinator does not do that by itself, since one that has been replaced may refuse what its successor accepts.

The hashes are the array's identity and its versions, so resuming and the result cache work as for a small literal. A plan's file also holds the data, and is whole. One user may have 8,192 chunks at a time.
That count is in memory, so a new coordinator starts it afresh.

Coordinates still travel in the request, because the planner reads them.
