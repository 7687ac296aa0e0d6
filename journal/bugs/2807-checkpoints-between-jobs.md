# 2807: A later job lost what checkpoints had kept

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the known issues.

**How it showed.** Cancelling an old job removed the checkpoints of the job that had taken over its DEST. And the finished tiles of an Icechunk result were always computed again.

**Cause.** Checkpoints belong to a claim, and whichever of its jobs ended removed them. A repository's chunks are not in the staging folder, where they were looked for.

**Fix.** A job leaves the checkpoints while a later one is open. A repository's chunks are checked where they are, and get new names, because a garbage collection may have listed the old ones ([2272](2272-collection-beside-a-resumed-job.md)). That costs a copy of each.

**Left open.** Each try of an update has its own revision, and takes no staged tiles from another. Those files may belong to a manifest of that revision, so moving them needs more proof than saving their time is worth.

**Tests.** `test_an_old_job_leaves_the_checkpoints_of_its_successor`, and `test_another_cluster_keeps_the_shards_that_a_rechunk_has_put_in_a_repository`, which now waits until a tile is finished. `test_a_repeated_update_keeps_the_shards_that_were_staged` is expected to fail.
