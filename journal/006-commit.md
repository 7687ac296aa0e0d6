# 006: The commit protocol, on put-if-absent alone

Subsystem: Committing and verifying Zarr results

## The problem

A chunk must be absent or final to an unmodified Zarr reader, and a job that reports success must have all of them. Leaders get
replaced and wake up later, replies get lost, and people cancel jobs and wipe results. All that a file system and S3 have in common is
put-if-absent and an atomic write. `crates/store/src/commit/mod.rs` gives the protocol; this entry gives the choices (d88acd6, 32bbaf8).

## Choices

| Question | Turned down | Chosen |
|---|---|---|
| How does a cancel fence a sleeping leader? | An abort record in every slot: 16,000 writes to cancel a job of 16,000 sub-shuffles. | The leader writes an intent, then looks for a fence; `close` writes the fence, then aborts the slots with intents. The intent lies in the slot's staging, so one listing finds open slots, interrupted publishes and litter alike. |
| How is a lost reply recognised? | A case of its own at each step. | Put-if-absent returns what the object holds now. A lost reply is a race lost to oneself. |
| What names a staged file? | Writer and key: a writer that stages again could change a committed file. | Writer, key and checksum. |
| How is metadata written? | Straight to its key: a job that stalls inside `claim` then plants its `zarr.json` in the next request's result. | Staged, claim checked, moved, like a chunk. It costs two more round trips. |
| Where are the labels? | In the claim, which every step of every sub-shuffle reads: quadratic. | In a record beside it. |
| What is an abort record? | JSON. | An empty file: a job that filled the disk can still clean up, and a listing tells aborts from manifests. |
| Does `close` trust empty staging? | Yes: a resume would then report success over a deleted chunk. | It looks for every file of every manifest. |
| Files over 5 GiB on S3? | A server-side copy in parts, which `object_store` lacks. | Read and uploaded in parts, one file at a time. Tested once with 5 GiB + 1 byte; that test is ignored by default. |

**The folder's name.** With consolidated metadata, the default, no name causes a warning. With `consolidated=False`
(zarr 3.1.6 and 3.5.0; xarray 2026.9 and 2026.12):

| | `open_zarr` on the root | `open_datatree` |
|---|---|---|
| `.gridshift` or `__gridshift`, a plain folder | 1 warning | 2 warnings |
| `__gridshift`, an empty group | none | none, but an extra empty child |

So it is an empty group beside arrays, and a plain folder among groups, where an extra child would pass for a period. The name is
`__gridshift` because Zarr v3 reserves that prefix, and zarrs skips it when it lists.

## Figures

Requests one after another, for a job of one sub-shuffle on a store without rename: 8 to claim, 9 from open to published, 6 to close.
A test holds these. The rest was taken at 32bbaf8 on a busy machine (load about 20 on 32 cores): ext4 with fsync, files of 1 kB,
one run each and three of the first row.

| sub-shuffles x files | claim | open, stage, commit | publish | close | all | the same request again |
|---|---|---|---|---|---|---|
| 1 x 2 | 7-10 ms | 6 ms | 3 ms | 2 ms | 18-21 ms | 6 ms |
| 1 x 2,000 | 8 ms | 0.66 s | 0.36 s | 0.14 s | 1.2 s | 0.27 s |
| 1 x 45,000 | 8 ms | 8.7 s | 7.4 s | 2.7 s | 18.8 s | 6.4 s |
| 16,000 x 1 | 9 ms | 11.4 s | 5.8 s | 2.1 s | 19.3 s | 6.8 s |

Half of a repeat is spent twice: `publish` and `close` both look for every file. An S3 endpoint that refuses connections gave an error
after 15 s, and one that accepts them and stays silent after 30 s.

## What the tests found

One suite runs in memory, on a file system and on versitygw. It loses the reply, kills the process or pauses it at each request in turn.

- A wrong guess: that any entry in DEST is someone's data. Deleting a result's files leaves its folders, and the next request was refused.
  Now only an object counts.
- versitygw answers 500, not 404, when a copy's source is deleted under it. Racing publishers depend on the retry.
- The suite can fail. Each of these was removed in turn, and caught: the abort records of `close`, the intent, the look for a fence,
  the claim check before metadata moves, the checksum in staged names.

## What it assumes

- Put-if-absent is atomic, and reads and listings show every finished write. On NFS that needs `lookupcache=positive` and short
  attribute caching of folders. One manifest for each sub-shuffle rests on put-if-absent alone; the fence after a cancel needs the listing too.
- Files, and the folders that gain or lose a name, are synced, and whoever builds on another process's manifest or rename syncs its folder
  first. A *folder* that another writer has just made is taken to be durable once something in it is synced, as on ext4 and XFS.
  The order was read from a system-call trace; no power was cut for this entry.
- A wipe removes the bookkeeping too, and has ended before the next job starts. A request that S3 is already executing may still land after it.
- A writer killed during a multipart upload leaves parts that only a bucket's lifecycle rule removes.
