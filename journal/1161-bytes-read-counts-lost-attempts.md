# 1161: `bytes_read` counts what lost attempts and lost members read

Subsystem: Lost nodes, stragglers and coordinators

**Problem.** After all 8 nodes were stopped at 80% of a year and started again, the store had served the input 1.88 times, and the job reported 1.00.
Recovery is to be measured with that figure, so it must be right first. It supersedes [820](bugs/820-reads-lost-with-a-coordinator.md).

**Causes.** There were three, and the first guess named only the first.

1. A running attempt's costs were only in the coordinator's memory.
2. A new leader sums the members that report to it. So what a lost member had read vanished with the old leader, even under a live coordinator.
3. An attempt that was given up after it had written its manifest was counted twice: once as lost, and once from the manifest.

| Option | |
|---|---|
| Add the old leader's total when a leader is replaced | Counts the survivors twice, since they report their totals again. |
| Members report only what is new to each leader | Loses what the old leader had not passed on, for every member, and preemption needs the total. |
| Each node reports its own costs in its heartbeat | Members' heartbeats are far apart in a wide gang, and a quiet job's figure must be exact. |
| One record of all jobs' costs in CLUSTER | One write a second however many jobs run, but a new kind of record, with its own format and cleaning. |
| **The leader reports each member's costs, and the job's record keeps the largest of each** | Chosen. A report can be repeated to anybody. Commits subtract the manifest's costs, which mends cause 3. |

**Saving.** The record is saved when the job has read another 2% of its planned input, and at most once a second. So a job saves at most 50 times for each pass over its input,
and a lost coordinator leaves out 2% of the input, or a second's reading, plus one heartbeat's.

**Cost.** A leader's heartbeat grows by about 25 bytes for each member, and the record by about 150 while a sub-shuffle runs. Both figures are estimates.

**Still uncounted.** The batches that a killed reader still had, and chunks that were prefetched for a batch which was then taken away. In a simulated job of only 27 batches
that was 15% of the reads, so the simulation's test uses a longer one.

**Result.** The same restart now gives 1.79 reported for 1.87 served, in one run on a busy machine.
