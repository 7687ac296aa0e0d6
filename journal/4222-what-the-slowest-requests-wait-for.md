# 4222: What the slowest requests of a busy day wait for

Subsystem: Scheduling and sharing a cluster

**Problem.** On the day of [3990](3990-a-busy-day-on-real-chunks.md), the slowest 5% should wait at most twice their ideal. The benchmark's model gave 1.2 to 1.5, which made that look possible.

## Twice the ideal is out of reach on this store

The model paid one request for a time step. A reader of parts makes two, and a job makes about 36 for planning and its final check, and 13 for each year. The store allows 500 a second.
The benchmark now also prints a *strict* model, which pays for those. It still has caches without limit that keep parts, no faults, and the best of eight orders.

| p95 of wait over ideal (calculated) | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| The model | 1.19 | 1.50 | 1.23 |
| With the requests for tables | 2.21 | 2.63 | 1.86 |
| Strict: also those for metadata | 2.65 | 4.09 | 3.28 |
| Strict, shortest first | 4.47 | 4.09 | 3.74 |

With hourly years the metadata would weigh 73 times less.

## When to fetch a whole chunk for the cache

The local cache kept only whole chunks, and admits nearly all. So with a cache, every region fetched whole chunks: 9 ms of the store for each step, in place of 4.
A throwaway model with such a cache, shortest first, compared the rules. All figures are calculated.

| A region that misses fetches | Median, seeds 1 to 3 | p95 |
|---|---|---|
| The whole chunk | 0.85, 1.03, 0.86 | 6.5, 8.9, 6.8 |
| Its parts, and caches nothing | 1.09, 1.56, 1.44 | 5.2, 7.7, 7.0 |
| The whole chunk, unless another short job waits | 1.10, 1.35, 1.34 | 5.5, 5.3, 4.9 |

First, long jobs stopped widening their reads: 45 years of one place had filled the empty caches with years that nobody wants.
I expected "the whole chunk at its second use" to win, as in ski rental. In a variant of that model it was the worst, with a p95 of 8 to 10, since hot years then pay both prices.
A cache that keeps parts gave 4.7, 5.7 and 5.6, with a median of 1.18 and slightly more metadata.

I built the third rule, but meanwhile the cache had learnt to keep a region's part (ffa145ca). That needs no rule in the scheduler, so the third was dropped after one run, and never merged.
The model's cache served any region that a part contains, and the real one serves only the same region. So the real one lies between that and the second row.

The queue also still charged a region for whole chunks, so a place waited behind a globe that had come earlier. It now charges the parts and their two requests.
In the model, ordering by the true cost in place of the steps took 8 to 36% off the p95. Weighting by the ideal as well gained nothing clear, and earliest deadline first was three times worse under overload.

## Measured

Seed 1 unless stated, eight nodes, uniform access, all answers right. **Each is a single run, and the cores limited all of them.**

| Build | Day | Median | p95 | Bytes over needed | Requests for each step |
|---|---|---|---|---|---|
| Shared lookups, whole chunks only; unoptimised, on loaded cores | 120 requests | 3.66 | 22.0 | 3.34 | 3.06 |
| Also parts, and long jobs do not widen; on four quiet cores | 72 requests | 2.63 | 13.2 (strict model 2.76) | 1.52 | 3.39 |
| Also the new charge, and the third rule; unoptimised, on loaded cores | Seed 2, 40 requests, 60 steps a year | 2.40 | 4.68 (strict model 1.75) | 1.63 | 4.21 |

**The new charge was not timed by itself, and the cache of parts not at all.** The three days differ, so their waits cannot be compared.

In the second, the six slowest were small regions and places in or just after the bursts. Five spent 7 to 10 s in the queue, and the store used 60 to 67% of its bytes meanwhile. Three met the loss of a node or came just after it, and were no slower than the others.

## The known issues that stay

- **A fourth short job behind a long one.** Any limit on preemptions makes some job wait, and without one the long job starves. Ending it needs a preempted attempt to keep its work.
- **Six quantiles on busy cores** lie within the noise of their limit ([3203](bugs/3203-five-simulated-tests-traced.md)), and were not worked on.
- **An anomaly's fetches.** A climatology is held only if each element is used 64 times, and in the failing case it is used 31 times. A lower number would make every reader fetch all of a climatology by day of the year. The planner should compare the uses within one sub-shuffle, which was not built.
