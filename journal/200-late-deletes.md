# 200: Stopping a late delete from removing the next result

Subsystem: Deleting and overwriting

Status: partly superseded by [1000](1000-late-requests-in-buckets.md)

**How it showed.** A `delete` was paused, or its request was held. Another finished the deletion, a new result was committed, and the first then removed up to all of its chunks, or put a tombstone in the place of its claim (a01, b01, f13, g08).

**Cause.** It checked the claim, and then deleted by name. The next result has the same names.

| Option | |
|---|---|
| Check more often | A shorter window is still one. |
| A lock | It fences no request that is on its way, and a paused holder blocks everybody. Not every cluster file system has one. |
| `If-Match` | A rerun writes the same bytes, so on S3 the same ETag. Some stores ignore the condition, and `object_store` cannot send it with a delete. |
| **On a file system, rename into a trash folder** | Chosen. A new claim removes that folder, and the kernel refuses a rename into a folder that is gone. Nobody waits. |
| **In a bucket, a pending record** | Chosen. The deleter writes it and then checks the claim; a new result creates its claim and then looks for records. |

The tombstone is now staged under the claim's id and moved, like a chunk. A record is removed only if every request had an answer. `object_store` repeats requests by itself, so the HTTP client counts them.

**Cost.** A deleter that is killed in a bucket, or loses an answer, leaves DEST closed until `delete --force`. We did not let a timer reopen it: a paused process signs its request when it wakes.
A new job in a bucket takes one more round trip. Each file that is deleted from a file system takes a rename.
Not tried: copying a unique object over each key and deleting that by its ETag, which would spare the closing on stores that honour the condition, at two requests a chunk.

**The simulation** (`crates/sim/src/dest_reuse`) runs jobs, deletions and overwrites in one DEST, with held, late and killed requests. In 60,000 seeds it found four faults in the first version of this fix:
success reported for a file that was a later result's; a late upload that no manifest named any more; a job that resumed half an overwrite; and a claim that a late put-if-absent brought back.
It has no file system, and no file of several parts.

**Tests.** `test_late_steps.py`, `dest_reuse.rs`, and two mutants.
