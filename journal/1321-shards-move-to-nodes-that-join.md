# 1321: Shards move to nodes that join a running gang

Subsystem: Lost nodes, stragglers and coordinators

## The problem

A p90 that grew from 2 nodes to 8 at a tenth of its time was no faster than on 2. The guess was that the scheduler does not grow a core-bound gang. That was wrong:
it adds the nodes, and they read, but the first two still receive and finish every shard. The scheduler is unchanged.

## The choice

A move is a loss that the leader chooses. The old ownership gives up some shards, and readers send their logs to the new owner, as in [1320](1320-recovery-without-a-barrier.md).
Members that have never owned any take their fair share from owners whose remaining work is 1.25 times theirs. That needs batches left in the queue, a gang that does not wait for its store, and logs that have kept everything.

Weighed and not built: the old owner sends what it holds, or a checkpoint of it. That would also work without logs, but it is another protocol, and it costs the busiest nodes.
So a gang that began on one node, which keeps no log, still only gains readers.

One year of 600 x 1200 on 8 quiet cores, one run each of a development build:

| Nodes | Seconds | Read | Sent, GB |
|---|---|---|---|
| 2 | 28.7 | 1.00 | 1.65 |
| 2, and 8 from 10% on | 16.2, or 1.18 times the ideal 13.8 | 1.00 | 2.17 |
| 8 | 12.1 | 1.00 | 1.74 |

## What failed

- A reader's queue kept the shards that its ownership had at first, so moved shards also went to their old owner. The simulated job sent four times the bytes, and took 29 s where two nodes took 31.
- Moving while any batch was being read, and not only while some were queued: members that had staged their shards took those of a slow owner just before the end, which sent 14% more than the later jobs.
- Moving without logs, as a planted bug: 1.2 reads.
- Moving to any member without shards: one whose store was flaky got five back, and lost them again.
