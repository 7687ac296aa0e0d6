# 764: On small nodes, a short job did not get the store before a long one

Subsystem: Scheduling and sharing a cluster

Status: partly superseded by [1441](../1441-long-jobs-pause-their-reads-on-every-node.md)

**How it showed** (b06). Where the store was the limit and nodes were small, two years took 1.7 to 2 times as long beside a 30-year job.

**Cause.** A job gets the store only on the nodes where it has an attempt ([083](../083-sharing-the-store.md)), and it lacked the space for one in three ways.

1. Only its first sub-shuffle could use the last third of a node. So the second waited, and the long job read on where it would have run.
2. A job did not spread while a sub-shuffle of it waited.
3. Nodes with space for only one attempt stayed with the long job until its year ended.

**Fix.** This holds for a job with at most half the work of a later one that waits for the same store. It may use the last third once on every node, and spreads although a sub-shuffle waits for space.
Where there is still no space, it [preempts](../760-space-held-for-a-slow-store.md) the long job's attempts, unless that saves under a tenth of its own work, or of the work that would be lost.

In simulated time, the wait over the time alone:

| Nodes | MiB above the least memory | Ratio | Attempts preempted |
|---|---|---|---|
| 8, before | 0 | 1.71 | |
| 1, 4, 8, 16 | 0 | 1.06, 1.01, 1.09, 1.12 | 1, 1, 2, 5 |
| 4, 8 | 4 | 1.08, 1.00 | 0 |
| 16 | 8 | 1.04 | 0 |
| 4, arriving at four times | 8 | 1.10, **1.21, 1.18,** 1.06 | 0 |
| 8, beside 30 years as a whole | 0 | 1.01 | 1 |

On real nodes and a busy machine, b06 went from 1.8 to **1.19** (12.5 s, and 10.5 s alone), so it is still open. The long job got 0.3 bytes for each of the short one's, where it had got 1.
Where those two seconds go was not measured. Requests that were sent before the short job came would explain them.

**Cost.** On nodes without space for both, the long job reads again what it had read of its running sub-shuffles.

**What remains.** The simulation's misses are just over a second, of six. There the short job has every node within 0.4 s, but space for one year at a time. The long job reads while the first is finished,
and we think that the second then waits for those requests, which cannot be taken back. And only three jobs may preempt a long one between two of its commits, or a stream of short jobs would starve it. So a fourth can wait for a year's read.

**Tests.** `two_years_take_hardly_longer_beside_thirty_on_small_nodes` and those after it in `store_sharing.rs`.
