# 1982: What a burst waits for: slower ageing, admission to the cache, and the limit of the p95

Subsystem: Scheduling and sharing a cluster

Follows [1821](1821-the-order-of-a-burst.md). The days are unchanged. They now also list whom the store served during each slow wait.

| What that showed on seed 51, in units of a cold request alone | Change |
|---|---|
| Every burst lost 0.7 to a long job's turn of ageing. Cached sub-shuffles aged it as much as cold ones. | They count a fifth. An overdue job also rises up to four times more slowly, by the number of much shorter jobs ahead of it. Its share is the same, so under lasting overload a turn is about four years, and not two. |
| Two requests for other regions of the same cold years each read them, since a full cache refused a newcomer that was only as popular. | The newcomer wins a tie. |
| They still did: two dozen long jobs had raised every held chunk above a first use. | A use weighs 1 to 16, by how often its job fits the caches, and large jobs cannot raise a chunk above a small job's use. |

Our first rule for the crowd counted all jobs ahead. With 120 long jobs a short one then waited for three years, and a test failed. Winning ties also let a job evict what a restarted node had kept, just before it needed that. Such chunks now outlast a first use.

| Seed 51, single runs, each row adds to the one above | p95 | Years of long jobs |
|---|---|---|
| 9b4f68f8, eight cores | 4.82 | 142 in 183 s |
| A denser cache ([1980](1980-a-denser-local-cache.md)), four cores | 4.67 | 197 in 172 s |
| Surveys ([1981](1981-the-coordinator-asks-the-caches.md)), eight cores | 4.98 | 209 in 175 s |
| Slower ageing, and ties, four cores | 3.46 | 276 in 163 s |

The last two changes were not timed apart, and the weights only as part of the next table. In a model with long jobs, over 48 days, density lowers the mean p95 from 2.39 to 1.51, and every rule of admission gives 1.46 to 1.51.
That model shares reads perfectly, so it cannot show what ties and weights are for.

## Days that were not used for tuning

One run each, side by side on an otherwise idle machine, with eight cores each and without LTO. All 182 answers of each day were right. The column for 9b4f68f8 is from earlier runs.

| p95 | 0.6.0 | 9b4f68f8 | Now | Target | The model's best order | The same, with the whole archive's space |
|---|---|---|---|---|---|---|
| Seed 43, a node lost | 48.65 | 6.25 | **4.37** | 1.15 | 4.95 | 4.33 |
| Seed 48, a quarter lost | 28.87 | 5.59 | **2.43** | 1.4 | 4.18 | 1.32 |
| Seed 46, the next day, with precomputing | | | **1.40** | 0.3 | 1.01 | 0.94 |

The model's eight orders are heuristics, and it has no faults and no long jobs, whose results and reads help. So it is an estimate of the limit, and no proof. Both first days now beat it.

- **Seed 43 is at the limit.** Its bursts ask for years that nobody has read, and the store serves one request at a time. No cache, sharing or order changes a first read.
- **Seed 48** could reach 1.4 only with the whole archive cached and no loss, and the lost nodes take a quarter of every cached year. Replicas would halve the cache, which 1980 shows to cost more. They were not built.
- **The next day** cannot reach 0.3 while over 5% of the requests are unusual and need cold years. Each takes about 1 alone.

With precomputing, seed 48 gave 1.79 (one run, on four cores), so it did not make that day worse.

The store is still idle for about 0.5 in each burst. We think that the cached requests' checks of access use up its rate of requests, but did not confirm it.

**Long jobs** got 1.42 and 2.16 years a second, against 1.75 and 2.05 under 0.6.0, with the store 96 to 99% busy in all four. That is 81% and 105%, where 90% is wanted.
The comparison is poor: idle time is skipped, so 0.6.0's slow requests made its days 454 and 381 s long, against 159, and its long jobs had that time.

**The day is harsher than a real one** in that skipping. At its true length the long jobs would have several times as much of the store between bursts, and would leave more results. We did not run that.
