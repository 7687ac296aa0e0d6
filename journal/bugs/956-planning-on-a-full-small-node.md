# 956: Planning a large request on a small node that is full

Subsystem: Memory and disk budgets

Two things that [763](763-a-planner-on-a-small-node.md) left had no test.

**The coordinator's own code** (W7). A full node of 40 MiB now gives its planner 7 MiB, where it gave 16, and so keeps 13 MiB for itself.
`test_a_planner_leaves_a_full_small_coordinator_the_memory_for_its_code` reads that limit from the kernel.

**Still open: a large request waits.** Planning 45 hourly years takes up to 13.6 MiB, so on such a node it waits for the job, and is turned away after a minute. The job's minimum reservation cannot be spilled, and it may use all of it
at any moment, so lending it as [860](860-a-leader-that-waits-for-itself.md) does would break the budget. A smaller pool would refuse jobs that run today. What is left is to preempt the job for a plan, or to plan on another node.
Neither was built. `test_a_full_small_node_accepts_a_request_on_a_long_archive` is an expected failure.
