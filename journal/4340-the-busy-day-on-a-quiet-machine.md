# 4340: On a quiet machine, the busy day's slowest requests wait longer than in 0.8.0

Subsystem: Scheduling and sharing a cluster

Kind: measurement

**Problem.** Parts, bands, shared lookups and the new handling of refusals were each timed on loaded cores, mostly once, and never together ([4222](4222-what-the-slowest-requests-wait-for.md), [4132](4132-bands-of-precomputed-statistics.md)).

**Method.** `python -m bench.sharing.day --precompute --seeds N`, on a quiet machine of 32 cores, for the seeds 7, 8 and 9, to which nothing was tuned. 0.8.0 (6d17610d) and 61d6aa48 ran alternately, the latter with `--uniform-access`.
All 720 answers were right. Seed 7 loses the coordinator, seed 8 another node, and seed 9 two nodes with the coordinator.
During seed 8 the host was busy: the virtual cores waited 2,118 s for it under 0.8.0 and 777 s under the new build. In the other runs they waited under 20 s.

## Every run

Each cell has the seeds 7, 8 and 9.

| | Target | 0.8.0 | 61d6aa48 |
|---|---|---|---|
| Wait over its ideal, median | 1.2 | 6.13, 5.76, 3.85 | 5.12, 4.70, 3.20 |
| The same, p95 | 2 | 18.5, 19.9, 15.1 | **40.4, 40.6, 18.4** |
| p95 of two-year waits, over a cold globe alone | 1.15 | 5.71, 5.67, 5.15 | **24.8, 18.0, 20.0** |
| Bytes over those needed | 1.5 | 2.69, 2.24, 1.95 | 1.81, 1.75, 1.59 |
| Requests for each time step | 3 | 12.4, 10.7, 12.1 | 7.01, 7.00, 6.62 |
| The longest repeat, s | 5 | 28.5, 15.9, 17.6 | 13.2, **37.5**, 4.2 |
| Globes: median | | 4.34, 4.24, 3.11 | **12.2, 12.3, 5.85** |
| Globes: p95 | | 9.09, 8.15, 5.63 | **42.4, 34.0, 32.6** |
| Regions: median | | 9.02, 7.18, 5.45 | 5.12, 4.46, 2.89 |
| Regions: p95 | | 18.6, 20.5, 18.5 | **38.8, 49.5**, 14.5 |
| Places: median | | 6.42, 7.94, 3.82 | 3.26, 3.60, 2.75 |
| Places: p95 | | 20.9, 17.5, 10.8 | **30.7**, 18.6, 10.6 |
| Repeats: median | | 11.2, 9.6, 10.8 | 1.3, 1.8, 1.5 |
| Long jobs: median | | 10.9, 7.7, 4.8 | **15.2, 15.9, 10.3** |
| A cold globe alone, before the declaration, s | | 3.22, 4.48, 3.20 | 3.48, 4.11, **3.72** |
| The last answer comes after, s | | 168, 206, 176 | **229, 231, 209** |
| Share of requests refused | | 0.62, 0.55, 0.57 | 0.13, 0.13, 0.12 |
| Whole chunks served, thousands | | 12.4, 12.6, 13.8 | 1.5, 3.1, 3.6 |
| Ranges served, thousands | | 0 | 56.5, 52.1, 47.5 |
| Checks of access, thousands | | 27.6, 27.0, 28.0 | 1.3, 1.5, 1.3 |
| Requests for metadata, thousands | | 13.8, 13.5, 14.3 | 10.7, 10.8, 10.7 |

Bold figures are over 1.1 times 0.8.0's. **The targets are missed, and the figure that matters most got worse.** The strict model's median is 0.8, and its p95 2.65, 2.68 and 2.28.

## What the slowest requests waited for

The six slowest of each day were globes and Europe, with two exceptions among the 18, and took 50 to 139 s. These are the seconds of the twelve slowest together. *Other* includes all time under a coordinator that was later lost.

| | Seed 7 | Seed 8 | Seed 9 |
|---|---|---|---|
| 0.8.0 | committing 85, queue 50, store 47, planning 40 | queue 195, store 54, planning 15, committing 12 | other 104, store 90, queue 90, committing 30, planning 30 |
| 61d6aa48 | queue 543, other 326, store 107 | queue 777, store 98 | other 314, queue 306, store 157, planning 23 |

While they waited, the store served only 55 to 64% of its requests and 33 to 45% of its bytes. The cores were 10 to 19% busy over the day. Two things show, and neither cause was confirmed:

- **Ranges took the place of the checks.** The store served about 70,000 requests where 0.8.0 needed 55,000, with over four ranges for each needed step. At 500 a second they alone fill 140 s of a day of 150. A range had 220 to 300 kB on average, and the store's two limits meet at 400 kB. Bands of precomputed statistics are a likely source: a chunk is fetched again for each, and its blocks lie out of order.
- **The store was not kept full.** A window that a burst of refusals had cut reopened by only 2% for each round trip. 20c39325 changed that after this build.

The queue serves the cheapest first, so under overload the dearest short requests take the whole backlog. That fits the better median beside the worse p95.

## Not measured here

The day without `--precompute`, without `--uniform-access`, and on later commits.
