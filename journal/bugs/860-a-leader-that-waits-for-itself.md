# 860: A leader on a full node had no memory to check an append

Subsystem: Memory and disk budgets

**How it showed.** A median that filled a node of 40 MiB failed after 41 s when a day was appended to its source of 45 hourly years: "the node has no memory to spare". 0.5.0 finished it.
A changed unit failed the job with the same words, and not with the right ones. No release has this bug.

**Cause.** Since [763](763-a-planner-on-a-small-node.md), a subprocess on a small node reserves a part of its 16 MiB from the pool. The leader's check of the labels waited for that part,
while its own attempt kept the pool reserved until the check ended.

**Fix.** After its wait of 10 s, such a check takes the lacking part, at most 9.3 MiB, if the node's measured memory has room for it. It counts as the node's own growth does, so borrowers and free buffers give way.
The attempt has by then staged its tiles, and uses next to nothing of its reservation: the node and its child took 20 MiB in the case above.
Planners do not do this, since the attempts beside them do use their memory, and a submission can be made again.

**Cost.** On such a node, each sub-shuffle after an append takes 10 s more.

**Tests.** `test_an_append_fails_no_job_that_fills_a_small_node`, `reserved_memory_serves_a_subprocess_only_if_it_is_unused`.
