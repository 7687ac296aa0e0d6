# 1921: A key that a stalled write may reach is never freed

Subsystem: Deleting and overwriting

Status: partly superseded by [1925](1925-doubled-completions-and-bytes-that-come-back.md), [1927](1927-gcs-publishes-by-renaming.md)

Supersedes "A write that the store has checked" in [1760](1760-what-no-request-to-a-bucket-can-prevent.md), and "What remains" in [1461](1461-random-claim-ids-stalled-completions-and-kept-files.md).

**The problem.** GCS, and some S3 servers, check a write and make it later, and nobody can revoke it in between. If its result was deleted meanwhile, the file came to a free key, and xarray read it as a chunk of the next, unfinished result.
On S3 a deletion waited for 15 minutes. On GCS nothing was done.

| Option | |
|---|---|
| Withhold all documents in buckets | Not built. Nobody could read the committed years of a running job. And it is not enough: a stalled *document* would then find its key free for the whole job, and describe the new chunks. |
| The same, only where DEST was used before | Not built. Every deletion would have to leave a file, and the stalled document remains. |
| Publish every file over a marker | Not built. It doubles the writes, and every uncommitted chunk gives an error. |
| **Leave a marker only at the keys of writes that were never answered** | Chosen. |

The records of 1461 already name those keys, and GCS now gets them too. What a deleter cannot settle becomes a *guard*, a record that belongs to no claim. At a guarded key every deletion puts a new marker, and deletes nothing.
The next job publishes over the marker, as it always did over a stray one. The stalled write names "absent" or an older marker, so it fails, however late it comes. No clock is involved.

The marker must be new each time. A publisher of the second result can stall too, and its write names the first marker.

**The cost.**

- On GCS each batch of files takes two more round trips. That was not timed.
- `delete` leaves small files there after a node was killed while it published, or a copy was retried. `--force` removes them. Journal 1461 had rejected that, but a wrong number is worse.
- Until such a chunk is committed, a reader gets an error for it, and not NaN.

**Tests.** `dest_reuse` has two more kinds of store, whose writes stall for up to three hours, through three deletions and two unfinished results. `test_a_copy_that_stalls_inside_gcs_reaches_no_later_result` does it with the model of GCS.
Two tests that expected an empty DEST on GCS after a killed or paused publisher now allow markers and guards, and one checks that `--force` leaves nothing.

## What is still assumed of a store

A second reader did not agree that these must be assumed. [1925](1925-doubled-completions-and-bytes-that-come-back.md) has the verdict, and mends all but the first on GCS.

- **A request that a gateway has doubled does not stall.** The publisher got an answer, so nothing records the twin. Only a marker at every key of every deleted result would stop it.
- **On S3, an update's replacement does not stall for over 15 minutes, until the chunk has its old bytes again.** The ETag is then the one that it names, and it puts the undone correction back. `verify` notices.
  That is why S3 keeps its wait. The bytes would have to differ, which [1000](1000-late-requests-in-buckets.md) found impossible for some codecs. An Icechunk DEST does not need the assumption.
