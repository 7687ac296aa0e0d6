# 2122: Every member gets its first batches, and one early miss of the bounds restarts all shards

Subsystem: Scheduling and sharing a cluster

Closes [1801](bugs/1801-a-member-that-gets-no-batches.md) and [1942](1942-first-batches-and-the-stores-idle-time.md), and refines [155](155-missed-bounds.md).

**The problem.** A member that asked late for its first batches seemed to have a backlog, and could read nothing. Three simulated tests had failed with the fix.

A median of 4,000 hours on six nodes, 12 seeds. An even share is 667 reads.

| Option | Fewest reads of a member | Mean time |
|---|---|---|
| Before | 128 | 0.762 s |
| First batches, once any batch is delivered | 320 | 0.751 s |
| Leave the batches being read out of the lag | 576 | 0.723 s |
| **Always first batches** | 608 | 0.723 s |

The third also changes flow control later on, for no further gain.

## The three tests

The test of a short slow spell now passes with first batches alone. That of six quantiles failed without them too ([2123](2123-six-quantiles-on-busy-cores.md)).

The test of missed bounds had passed by luck. In its bad runs one shard missed at one sample and the others only at the next, 0.2 s later. The leader waited for a second miss, and what was filtered meanwhile was read again.

| 32 runs, with a limit of 1.3 times the reads | Usual | Worst | Over the limit |
|---|---|---|---|
| Before | 1.08 | 1.35 | 2 |
| First batches | 1.12 | 1.39 | 2 |
| **Those, and one early miss restarts all shards** | 1.12 | 1.22 | 0 |

A miss in the first half of the input comes from comparing two samples, where chance is far less likely than in the final proof. So it is taken for bias.
The price is that data which is biased in one shard alone is sent unfiltered in all. A shard that has less room than its worst case can also fail by being full, so two of those are still needed.
