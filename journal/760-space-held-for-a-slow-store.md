# 760: Preempting a job that holds memory while it waits for a slow store

Subsystem: Scheduling and sharing a cluster

**How it showed** (a14, b11). One job waited for a slow or silent bucket. Another user's job on another store, which took seconds alone, waited for over a minute on idle cores.

**Cause.** An attempt reserves all that its shards can ever need, and kept that however slowly its input came ([084](084-what-a-job-costs.md), "Still open").

| Option | |
|---|---|
| Lend what is reserved and not yet used | Not built. The lender must stop reading until it has it back, so it gains only its progress so far. It does not free a member's minimum memory, which was the lack in b11. And an owner could no longer count on what it has reserved. |
| **Requeue the attempt** | Chosen. No node, message or record changes. |

**Fix.** A job that has done nothing for a second, for lack of space, preempts the fewest attempts that make a gang possible, those with least progress first. They must wait for a store that it
does not read, or for a DEST that has been silent for 15 s. The same holds for a job that was admitted, and finds the memory borrowed by reads that do not end. The jobs of the slow store then go last
until that job ends. Preemption is not charged to the retry budget.

Nothing is preempted to avoid a wait of under 10 s, or of under a tenth of the work that would be lost, or of under four times what the waiting job takes for a sub-shuffle.
The last rule also ends the precedence of a job that turns out to be as slow. The wait is predicted from the holders' pace, and is never taken to be less than it has been so far.

**Cost.** What a preempted attempt had read is read again. A job on a silent store fails later by the time for which it has given way.

**What remains, and why.** If two jobs cannot fit together, then "holds up no job" and "none starves" contradict each other: quick jobs may keep coming, and the slow one needs the space for a whole sub-shuffle.
So a job that has lost ten minutes keeps its space until its store has served one. So does a job whose preempted requests have waited for 45 s in all, until one is answered: otherwise a slow store
would reach the [deadline for silence](380-one-deadline-for-silence.md).

**Tests.** `jobs_that_wait_for_a_slow_bucket_leave_small_nodes_to_a_job_on_another_store` and those after it in `store_sharing.rs`; `test_a_job_that_waits_for_its_store_gives_its_space_to_another`.
