# 4202: Late writes are repeated where a late copy does no harm

Subsystem: Slow, silent and unreachable stores

## The problem

A result file takes four writes in a row on S3, and each step waits for its slowest. With 1% of the writes late by 2 to 20 s, the main job took two to six times as long.
[3922](3922-one-timeout-and-why-azurite-stalled.md) had rejected hedged writes, because a late copy can undo a later write. That is true of some names only.

The issue asked for staging, upload starts and parts. Calculated for 400 files, that leaves 400 completions, of which one is late in 98% of the jobs. So completions had to be covered too.

## What is repeated

The rule is that of [4200](4200-one-rule-for-late-requests.md). A hedge is a retry that does not wait for the timeout, and the protocol already bears a request that arrives after its retry.
But hedges make that far more common, so they are limited to these:

| Write | Its loser, whenever it arrives |
|---|---|
| A staged file, an intent or a record of uploads, and their delete | Has the same bytes, in the folder of one claim. It may leave a file there that nobody reads, until the result is deleted |
| A put-if-absent in that folder, such as a manifest | Is refused, or after a deletion leaves a record of a dead claim |
| The start of an upload | Opens an upload without parts, which is aborted when its answer comes |
| A part | Has the same bytes, and fails once the upload has ended |
| The completion of a file's move | Finds the upload completed |

**Answers keep their meaning.** A copy can be refused just because the other came first. So only a success ends the race, and after a refusal every copy is awaited.
For a completion not even a success counts, since versitygw reports one while it still works on the other copy ([1926](1926-a-completion-counts-once-its-key-shows-it.md)). A copy wins only when the key shows the upload's batch.

Not repeated: the claim, probes, the fence, delete markers, anything in CLUSTER, Icechunk's chunks and pointer, Azure's blocks and GCS's renames. Of 1,670 writes in the benchmark's job, about a dozen are left.
So with 1% late, one job in eight should still wait for one. **It was more: 6 of 17 runs, one of them twice.** The three that were traced waited for the claim's completion, twice, and for a delete just after the probe.
The others were not traced, so a further cause is not ruled out. The one run on quiet cores that met none took 1.22 times as long as on a calm store. The figures are in [4200](4200-one-rule-for-late-requests.md).

## Options

| Option | |
|---|---|
| Race a slow completion with a second upload | Not built. Two open uploads of one key need two entries in the record, and the loser must be settled |
| A marker at three call sites of the commit protocol | Built first. It became a test of the key's name in the remote layer, because two other changes were rewriting those call sites. A new folder is not hedged until it is named there |
| Hold the loser's connection, and delete what it has written | Not built. The process may be gone by then, and that delete could itself be late |

## What is left

A store that queues a burst widens the limit. On a machine with a load of 100, versitygw took 0.4 s for a burst of staged files and 0.8 s for one of completions, and the late ones were repeated only after 0.9 to 2 s.
The last request of a burst could be repeated sooner, since the queue is gone by then. That needs a count of the requests in flight for each class, and was not built.

With server-side encryption by KMS, two copies of a part have different ETags. If the loser lands before the completion, that is refused, and the file gets a new upload. This was reasoned, and not tried.
