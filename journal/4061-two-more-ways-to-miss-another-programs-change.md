# 4061: Copied metadata, and what a third writer made us forget

Subsystem: Committing and verifying Zarr results

Follows [3900](3900-verify-compares-values-in-a-repository.md) and [3901](3901-no-head-is-removed-unseen.md).

## Whose snapshot is it?

`verify` was tried with 17 harmful and 7 harmless uses of Icechunk's package, each before and after an edit and a collection. It passed two harmful ones: a commit and an `amend` that were given the metadata of the snapshot before them, as one does to keep it.
That metadata was all that marked a snapshot as Gridshift's, so a changed value passed.

The record now holds the snapshot's own id, and counts only there. Looking for Gridshift's copy of the earlier head would also cover snapshots of 0.8.0, but it needs a listing wherever an origin is read, so it was not built. A copy of 0.8.0's metadata still passes.

## Among three writers

A displaced head gave back only its commits and new tags and branches. Deletions, resets, write protection, feature flags, metadata and configuration were dropped without a word. They are now replayed, unless a later writer has changed the same thing.
A branch is deleted or reset only if it has no commit that the displaced head lacks. A reset that comes too late gets a branch `lost-ID`. Replaying deletions without resets would have been worse than neither: a branch is merged by a reset, and then deleted.

## A collection after a kill

It removes the files of the displaced commit. The next write then listed that snapshot and its tag all the same, and Icechunk failed on them with "object not found". That write now leaves them out, and fails once to say what was lost.

The loss itself stays a known issue:

| Option | |
|---|---|
| Hard links to the other program's files | Its commit can begin after our last look, so they are not known. |
| Always move the head aside, as on NFS | No collection can run without a head, so it would end the loss. But Icechunk's readers would then fail at random in every commit. Left to try: only when an unlisted snapshot shows that a commit is under way. |

**Tests.** `tests/results/test_icechunk_races.py` and `test_icechunk_values.py`.
