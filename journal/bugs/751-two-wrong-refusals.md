# 751: Jobs were wrongly refused as too large after a pause or a failed disk

Subsystem: Memory and disk budgets

**How it showed** (seeds 31200809 and 31200994 with many faults). A job that the nodes were large enough for was refused, with the advice to give them more memory.

**Causes.** In the first, the only node woke from a pause. The requests of a job that had been cancelled meanwhile passed for hung, so one heartbeat gave a smaller capacity ([383](383-memory-of-hung-threads.md)).
In the second, the large nodes had lost their scratch disks. The refusal named failed disks only if no node had any scratch left, and a small one had.

**Fix.** While a node reports less memory than it had, the coordinator waits for one peer timeout before it refuses a job, and looks again. It names the failed disks if the node with the most memory has no scratch.

**Cost.** A refusal comes 4 s later on a cluster whose reads hang. Running jobs are not affected.

**Tests.** `a_node_that_wakes_is_not_too_small_for_a_new_job`, `a_refusal_names_the_failed_disks_of_the_large_nodes`.
