# 146: `--overwrite` on a file system, by exchanging folders

Subsystem: Deleting and overwriting

Status: partly superseded by [171](171-overwriting-in-buckets.md)

**Problem.** Every try in a notebook needed a new path. xarray's `mode="w"` deletes first, so a failure loses the old result.
It also deletes whatever else is in the folder.

**Options.** Only the last was built.

| | |
|---|---|
| A new claim in the same DEST | A Zarr reader follows no pointer, so while chunks are published it sees a mixture. It breaks "a published chunk never changes". |
| The coordinator swaps folders when the job ends | It would work with `--detach`. But nodes would delete users' folders with the nodes' rights, and recovery would gain a state. |
| The client swaps them, with `renameat2(RENAME_EXCHANGE)` | Chosen. The engine and its simulation do not change, and the user's own rights apply. |

The job writes an ordinary result under a hidden name, so it resumes like any other. What an earlier command left there is
deleted if the engine refuses to resume it. A lock file keeps two overwrites of one DEST apart.

**What may be deleted.** A claim is not proof enough: users add arrays and notes to results. Every entry must be named in the result's
record of its contents, or be a folder of chunks. That is checked before the job, before the swap, and before the deletion.

**Limits.** Object stores cannot rename, so they are refused. NFS has no exchange, so there are two renames, and between them the
old result is at a hidden name. The test kills the command at its renames and removals with `strace --inject`, on both paths.

**Open Datasets.** A lazy Dataset holds the old metadata, and would decode the new chunks with it, or read absent ones as NaN.
So after each read it compares the claim with the one that it opened. That is one small request for each block.
