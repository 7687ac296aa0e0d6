# 1461: Random claim ids, stalled completions, and files that a deletion keeps

Subsystem: Deleting and overwriting

Status: partly superseded by [1921](1921-a-key-in-doubt-is-never-freed.md)

Supersedes "What remains" in [1003](1003-a-claim-is-written-only-once.md), and the stall on S3 in [1000](1000-late-requests-in-buckets.md) and [1002](1002-leftovers-of-a-deleted-result.md).

## A claim's id is random

It was its job's, so a deposed coordinator could create a deleted claim again. In `dest_reuse` a quarter of the jobs now claim a second time, up to a minute later, and no id may live twice.
Such a late claim is a new, empty result, to which the old job's nodes cannot add. The tombstone's random number stays, since a backup can restore a claim.

## A completion that stalls through a deletion

versitygw neither lists nor aborts an upload whose completion it has begun. Its chunk could arrive in the next, unfinished result.

| Option | |
|---|---|
| Withhold all documents in buckets | Not built. It would end the wrong number on every store, but xarray could no longer read the committed years of a running job. |
| Withhold them only after a doubtful deletion, or leave a marker at the key | Not built. `delete` would leave a file after ordinary kills. |
| Publish over a marker, by `If-Match` | Not built. It too covers every store, but readers fail at the marker during each publishing. |
| Take "staged, absent, and no open upload" for a stall | Not built. Every job passes through that state after a commit. |
| **Record each batch's uploads, and name the batch in each object's metadata** | Chosen, for S3. |

The record is written before the claim is checked, and removed once every completion has an answer. After its tombstone, a deleter aborts each recorded upload, or finds the object of that very batch.
Any object would not do: a successor may have published the same file. If it can do neither, it waits until the file arrives or the record is 15 minutes old, which is what the documents already ask before `--force`.
A coordinator refuses instead of waiting. The first version always refused, which failed the last deletion of `dest_reuse`, and would have failed `mode="w"`.

**Cost.** Two more requests and round trips for each batch on S3, so six for a tiny job. That was not timed. And some waits are needless, because an upload that was aborted, or a file that was removed, looks like a stall.
Under the faults of `dest_reuse` the last deletion waited in 29 of 2,000 seeds on S3, and in 42 of 1,000 on the new kind of store, whose completions stall. No seed broke a promise.

## Servers that ignore conditions

A job that may not list or abort uploads now tests whether the server honours the condition of a completion, and is refused if not. Falling back to put-if-absent would have brought back the revived claim of 1003.

Late deletes by name stay as they were. No request can make one harmless. Refusing would end `mode="w"` on MinIO, and send users to tools that delete by name without closing DEST.

## A damaged chunk that `delete` keeps

Its manifest went with the result, so `--force` could not find it. Keeping the manifests would let a later `--force` strike anything at their keys.
A deletion now records the key and the ETag of each file that it keeps, and `--force` removes only that version. On a full volume there is no record.

## Coordinates

- One named `NAME_count` gave way to the count. That is now refused.
- CF cannot list a name with a space. Python now makes it a coordinate again, and its words are no longer listed, where `p level` had named `p` and `level`.
- `coarsen` averages dates with NaT, as xarray does. It still drops text, on which xarray raises `TypeError`.
- The empty last period of `closed="right"` stays NaN. xarray gives NaN with pandas, and 0 only with cftime. A sum of 0 for a period without data is a plausible wrong number, so it is not copied.

## What remains

- A stall of over 15 minutes on S3, and any on GCS, which cannot list copies. There every killed publisher would make a deletion wait.
- A deleter's marker is not recorded. If its completion stalls through another deletion and a rerun with the same bytes, it replaces that chunk. Readers then fail, and `verify` notices. That was reasoned, and is not simulated.
- A gateway to Azure that repeats a block and its list. An uncommitted block whose id has another length should fence the key unseen, but the next job must then use that length, and deleters take any such block for an upload. It was not tried.
