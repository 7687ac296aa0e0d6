# 4320: Trying to lose data with overlapped and repeated writes

Subsystem: Committing and verifying Zarr results

Somebody who wrote none of [4170](4170-the-round-trips-of-a-first-run.md), [4202](4202-late-writes.md), [4150](4150-a-writer-revokes-a-late-tombstone.md) and [4151](4151-a-file-is-replaced-only-if-it-is-unchanged.md) tried to lose data with them, and failed. Four lesser faults were found.

## Found and fixed

**A record of uploads is not single-use.** Its write was hedged, so the loser could bring it back after the job's end. If the user then edited an attribute, that document's upload looked stalled.
With real processes, `delete` waited for 15 minutes. After an update it left a marker and a guard in DEST instead. A gateway could always do that, but a hedge did it whenever that write was late.
The write is no longer hedged, and its delete still is. That leaves two more writes of a small job unhedged, and one for each further batch (calculated).
A mark that the job had settled all its uploads would allow the hedge, but it is one more record and a new format.

**A passed probe counted for ever.** Another server can take over an endpoint, and one that ignores conditions would then replace another program's file. A pass now counts for five minutes. After that, a running job looks at each key again, or probes again, and a new job probes.

**A hedged part could fail a large file under KMS.** There each copy of a part gets another `ETag`. A move survives that, by a new upload. But a streamed file is completed long after its parts, so the loser would mostly land first, and the whole file be made again.
Parts with bytes are no longer hedged once the store has named KMS or a customer's key, which it does as an upload begins. This rests on S3's documents and a mock, not on a real server.

**The loser of a hedged start of an upload was not always aborted.** If both answers came at the same moment, it was dropped in its channel. Three of about 100 held jobs left an empty upload open.

## The other names

| Name | Why a late copy does no harm |
|---|---|
| A staged file | Its name has its checksum, and only a manifest or a revision's record makes it count. It is deleted only once its slot is filled or its revision has ended. |
| An intent | It is deleted only once its slot is filled. One that comes back makes `verify` read more. |
| A mask | One that comes back replaces only the base's bytes, under a check of the revision. |
| The metadata of a repeated job | It has the same name twice. A late delete can only make a publisher find its source gone, which is an error unless the file is in place. |

What stays: such a copy can leave a file in `__gridshift`, also just after a deletion, or after an edit of another program's store.

Each order in the table of [4101](4101-the-design-of-the-transaction.md) still holds. A plain copy is now sent before the check of its batch, but only keys in the claim's own folder get one.

## What was tried

| Trial | Runs |
|---|---|
| A node with a remembered probe is held from its n-th request on, against versitygw. Meanwhile: a deletion, a deletion and another run, a rival run, the same run, a cancel, or another program's files | About 330 |
| 0.8.0 is killed at its n-th request, and this version goes on. A resume is refused, since answers have changed, and the advised `--update` succeeds | 47 and 24 |
| A run, two updates, a deletion and another run, with 4 to 25% of the writes late by up to 7 s. Three had a region write too | 7 |
| An update in a folder is paused or killed as it exchanges files. An attribute is set, and one or two more updates run before it wakes | 26 |

The simulation's stores never ask for a probe, so it never took the paths that trust one. Now half the seeds of `dest_reuse` do, and the sweep does on one of its two kinds of S3.
All 18,418 cases of first runs, updates and edits on that kind keep every promise, but for nine that meet the known bugs of [3981](bugs/3981-what-the-sweep-of-dest-found.md). The other kinds of store were not swept again.

**A mistake of mine.** My first script made a bucket for each trial. A node keeps each bucket's connections for a while, and the tests' proxy has two threads for each, so it used up the machine's threads. Use one bucket.
