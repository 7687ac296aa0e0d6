# 3202: A periodic checkpoint of a mean kept nothing

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the known issues ([2803](2803-a-leaving-reader-cuts-its-long-batches.md)).

**How it showed.** All nodes crashed after eleven minutes of a mean. The next ones read 1.83 times the input in all, though a checkpoint was due after ten.

**Cause.** Sums stay in their reader until its batch ends, and only a leaving reader cut its batches.

**Fix.** Before a periodic checkpoint, each reader cuts the batches that are over a minute old, and reads on in the same batch. Owners save 7.5 s later. That sends one more set of sums for each thread, every ten minutes.

| Tried | A healthy job of 1,300 s took |
|---|---|
| End the batch, and let the leader hand out its rest | 1,542 s: the rests waited for the last uncut batch |
| Begin a new reading in the same reader | 1,523 s: its requests that were under way were lost |
| **Go on with the same requests** | under 1,430 s, the test's limit |

**Left open.** Batches are cut only if every tile is sure to have room for the sums. A tile that drops a cut needs the whole batch again, which would then be cut again, for ever. A mean beside a quantile has no such room.

Nor are they cut for the checkpoints every 8 s of a gang that keeps losing nodes. That was tried, and three of three jobs still failed: restored shards and surviving ones stop at different cuts, and each group needs a reading of its own.

**Test.** `sums_that_readers_hold_are_saved_now_and_then_and_survive_a_power_cut`, and `periodic_checkpoints_of_sums_cost_few_reads_and_little_time`. Expected to fail: `sums_beside_a_quantile_survive_a_power_cut` and `a_mean_ends_although_its_two_nodes_keep_being_killed_in_turn`.
