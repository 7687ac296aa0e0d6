# 2803: The checkpoint of a mean kept nothing

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of the core, b03.

**How it showed.** Four nodes of 16 threads got SIGTERM after 55% of a mean and a standard deviation. The next nodes read the whole year again.

**Cause.** A checkpoint has what owners hold, and sums stay in their reader until its batch ends. With more threads than batches, every batch lasts the whole sub-shuffle.

**Fix.** A leaving reader waits half as long for its batches, and then *cuts* them: it sends the partial results of the rounds that it has read. Each tile remembers where a batch was cut, its inventory says so, and the next reader begins there. A tile takes only blocks of a reading that began at its own cut. The coverage check and the seal prove the result as before. In b03 the checkpoint now keeps 85% of the work.

| Weighed and not built | Why not |
|---|---|
| Shorter batches | Four waves on that gang would send 20 times as much, in every job. |
| Give the store to one batch after another | It does nothing where a node has one batch, or reads files. |
| Short batches after a lost try | The first allocation is still lost. |

**Cost.** The protocol and the format of checkpoints have new versions. Tiles of partial results can now always be compacted if a node has the memory, since cuts need room. If an owner crashes after a cut, that batch may be read from two places. A tile that has no room to spare and cannot be compacted drops a cut, which is then read again. Periodic checkpoints cut nothing, so a crash still loses the sums that readers hold.

**Tests.** `sums_that_readers_hold_are_kept_when_all_nodes_are_stopped`, `a_crash_beside_a_node_that_leaves_with_its_sums_costs_only_time`. `schemas::checkpoints` now demands a new `CHECKPOINT_FORMAT` for a new shape (T23).
