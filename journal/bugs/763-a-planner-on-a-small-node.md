# 763: A planning subprocess passed a small node's budget

Subsystem: Memory and disk budgets

**How it showed.** Promise 7 had two exceptions: a node of under 240 MiB could pass its budget by a subprocess's 16 MiB, and a coordinator of under 64 MiB by 6 MB of its own code.

**Cause.** One subprocess always had its 16 MiB from the headroom. At 40 MiB that left 4 MiB for the node itself, whose code alone grows by 6 to 7 MiB when it coordinates.

**Fix.** Subprocesses get a third of the headroom on every node, so the node keeps 13 MiB at least. The rest of the 16 MiB is reserved from the pool. If it is not free,
the subprocess is first tried with what there is, at least 6.7 MiB, which is enough for all but decades of hours. Only if that fails does it wait for the rest, for which owners spill.
So the pool is no smaller, which is why [032](../032-child-processes.md) took its attempt back, and a usual submission still waits for no shuffle.

**Cost.** On a node of under 240 MiB whose pool is full, a large request is planned twice. A request that needs more than it can get for a minute is turned away, and can be submitted again.
The most that a subprocess can have there is up to 9.3 MiB less.

**Tests.** `a_small_node_has_headroom_for_a_subprocess_and_for_itself`, `on_a_small_node_a_subprocess_gets_only_the_memory_that_is_free`. `children_count_against_the_budget` no longer excuses small nodes.
