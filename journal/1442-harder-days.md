# 1442: Harder days

**Problem.** The benchmark's days gave a p95 of 1.10 to 1.26 times a cold request alone, where a day that nobody had tuned for gave 1.98. So they were too kind.

**The change.** `bench.sharing.day` now has a hundred users, sharp bursts, requests that cut through years, skewed regions, long jobs that stay open, and an address for each node.
On every third seed a quarter of the nodes are killed at the peak, and on the others one. It prints the queue model's p95 beside each day, and what the slowest requests waited for.

Those lists showed the faults of [1440](1440-one-job-ages-at-a-time.md) and [1443](1443-cheap-checks-of-access.md).
