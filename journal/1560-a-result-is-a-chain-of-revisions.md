# 1560: A result is a chain of revisions

Subsystem: Updates and edits

## The problem

After one new day, every product read the whole archive again. A DEST took one request hash, and a published chunk could never change.
An update must replace files at keys that readers use, on stores where any request can come late or twice.

## Where a revision lives

| Option | |
|---|---|
| A new claim for each revision | Not built. Every existing fence would apply. But `claim.json` would need a compare-and-swap against a late tombstone, which a file system lacks. |
| Slots named `RECIPE.GENERATION` in one folder | Not built. Each leader would search all generations, which grow by one a day, and staging, checkpoints and later stages all know a sub-shuffle by its index. |
| An object `recipes/RECIPE` that points to a slot | Not built. It is one more write for each commit of every job. |
| **One claim. Each update has its own plan, records and slots, and each manifest holds its recipe** | Chosen. |

As it claims DEST, an update matches its recipes with the earlier manifests, and records the result as runs of slots. A leader that finds its manifest there, with its files and
the same input versions, copies it into the new slot. So a revision has all its manifests under its own indices, and closing, verifying and later stages did not change.
The price is one small write for each kept sub-shuffle. A job that is no update only hashes its recipe.

The recipe is the cache key's, without the release's number, and with the files' keys. An intermediate file's version is its checksum. So a later stage is kept if an earlier one
is computed again and gives the same bytes.

## When files are replaced

| Option | |
|---|---|
| As each sub-shuffle commits | Not built. The result would be a mixture for as long as the job runs, and after any failure. A key could hold the file of any abandoned update, and on Azure a late block list cannot be revoked without writing its key. |
| **All at the end, as a redo log** | Chosen. |

`BASE.next` is the commit, by put-if-absent. Whoever comes next finishes that installation before it begins its own. So each key goes from the base's file to the new one, once.
On Azure and GCS a late replacement then names a version that never returns. On S3 a correction that is taken back restores the ETag, so each installation first aborts the recorded uploads of 1461.
On a file system the staged file has gone.

It needs room for the changed files twice, and one process moves them all.

If a file becomes obsolete, or an old document would misdescribe a new chunk, the changed documents are removed first. An update is then an overwrite, by the same code.

**Intermediate files are a cache.** They keep one key across revisions, and an abandoned update may have replaced one. Readers already compare their checksums, and a manifest is kept only if its files are there.
A folder for each revision would have meant copying them in every update.

## What was wrong at first

- Removing the contents of revision 0 with its other records. A first job that was paused would have taken the updated result for another program's files, and deleted the claim.
- `gridshift.open` only warned while an update computed. A script would have read yesterday's numbers after a failed update, so it raises, and `partial=True` reads them.
- A result with fewer dimensions needs a file where a folder was, and the reverse. The generative test found that in three of its first 15 seeds.
- A paused first job reported success after an update had replaced its unpublished chunk by one of the same length. One seed of the simulation met that while a planted bug shifted its draws. Closing now looks for a successor.
  That planted bug, no revoking of the base's moves, is caught by none of 2,000 seeds, so `test_killed_updates.py` replays the held request instead.

## What remains

- On a file system, a rename has no condition. A publisher that is paused just before one, through two further updates, could put back an old chunk if an owner that was paused even longer stages that very file again.
  Deleting has had the same case. It was reasoned, and has no test.
- On S3, an update that is killed while it aborts an earlier one's uploads makes the next wait up to 15 minutes. So does a killed removal on a server that deletes by name.
