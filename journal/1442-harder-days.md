# 1442: Harder days

Subsystem: Scheduling and sharing a cluster

Kind: measurement

**Problem.** The benchmark's days gave a p95 of 1.10 to 1.26 times a cold request alone, where a day that nobody had tuned for gave 1.98. So they were too kind.

**The change.** `bench.sharing.day` now has a hundred users, sharp bursts, requests that cut through years, skewed regions, long jobs that stay open, and an address for each node.
On every third seed a quarter of the nodes are killed at the peak, and on the others one. It prints the queue model's p95 beside each day, and what the slowest requests waited for.

Those lists showed the faults of [1440](1440-one-job-ages-at-a-time.md) and [1443](1443-cheap-checks-of-access.md).

## One new day on quiet cores

f3ecc39c, `--variants cache --seeds 41`, with one node lost. All 182 answers were right. 1d1c6d4b was not run on this day.

| Two-year waits, over 2.23 s alone | p50 | p95 | Longest |
|---|---|---|---|
| Measured | 1.06 | **6.37** | 10.93 |
| The queue model, in the best order | | 2.17 | |

So on this day no order reaches the target of 1.15, and we are three times as far off as we need be. Of the eight slowest requests, seven mostly waited in the queue.
Six of them, all in one burst, also spent 1.2 to 2.4 on planning, where others spent 0.3. The eighth needed only 31 chunks from the store, and waited 6.5 for it.
