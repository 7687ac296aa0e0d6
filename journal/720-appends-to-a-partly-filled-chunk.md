# 720: Surviving an append that rewrites a partly filled chunk

Subsystem: Sources that change, resuming and upgrades

Status: partly superseded by [933](bugs/933-an-append-needs-no-restart.md)

**How it showed.** xarray's `append_dim` rewrites the last chunk if it is partly filled. That failed the sub-shuffle that was reading it, and since [343](bugs/343-the-final-check.md) also a job that had committed it ([526](bugs/526-an-append-and-the-final-check.md)).

**Cause.** A new version was all that could be seen, and it may also stand for a correction.

**Fix.** Readers hash the selected elements of each input that comes from the last chunk or shard along time, if that is partly filled. The hashes travel in the blocks' summaries, so each counts once, and the manifest keeps their sum beside a digest of all other versions.
If only such inputs have changed, the check reads them again and compares the sums. A running sub-shuffle starts again if only they have changed and the metadata was written to. That counts against its retry budget, which ends the job at the fourth time.
Having the leader read those chunks a second time before each commit would have been simpler, but in a store of long series they are much of the input.

**Cost.** One hash of those elements, 8 bytes in each block's header, and after an append one more read of those chunks by one node. The protocol and the plan's format have new versions.

**Still open.** A part that was derived from a larger cached result has read nothing, and has no hash, but see [934](bugs/934-an-append-after-a-derived-part.md). Restarts went with [933](bugs/933-an-append-needs-no-restart.md). A later job that resumes has another shape, and so other partly filled chunks: it is refused as before.

**Test.** `tests/faults/test_partly_filled_chunks.py`.
