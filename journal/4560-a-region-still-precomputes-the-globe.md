# 4560: A region of small chunks still precomputes the globe

Subsystem: Caches and reuse

**Problem.** On a declared archive of ERA5's chunks, a cold region waits for the statistics of the globe ([4105](4105-small-chunks-are-precomputed-whole.md)). The slowest requests of a busy day were such regions, while the store used 85 to 95% of its bytes and under half of its requests. One place over 45 years fetched 3,700 whole chunks.
So I expected to gain by precomputing less.

## The options

| | A region |
|---|---|
| Whole | always precomputes the globe, as before |
| Never | reads its own parts, and precomputes nothing |
| When alone | precomputes the globe only in a job of up to five years, and while no other such job needs the store. The model of [4222](4222-what-the-slowest-requests-wait-for.md) liked this rule best. |

All three are in a4570c01, behind a variable of the environment. That commit also has the three small changes below, and 75b7ee34 has none.

`bench.sharing.day --precompute --uniform-access --seeds 11 12 13`, on new seeds, with optimised builds in turn, two days side by side on 32 quiet cores. The host was busy during seed 13. All 1,440 answers were right.

| | 75b7ee34 | Whole | Never | When alone |
|---|---|---|---|---|
| Wait over its ideal, median | 1.36, 1.59, 2.31 | 1.19, 1.67, 1.90 | 2.64, 2.32, 2.54 | 2.21, 2.46, 2.70 |
| The same, p95 | 6.9, 5.8, 11.9 | 6.9, 5.8, 11.4 | 17.8, 8.0, 13.7 | 13.3, 9.1, 16.2 |
| Globes, p95 | 2.9, 4.5, 4.1 | 2.4, 4.5, 5.3 | 16.1, 8.0, 12.7 | 12.6, 8.3, 15.1 |
| Two-year p95 over a cold globe | 3.4, 2.8, 5.4 | 3.2, 2.8, 4.3 | 8.1, 4.3, 7.5 | 5.9, 4.4, 7.8 |
| Bytes over those needed | 1.89, 1.68, 2.04 | 1.88, 1.69, 2.02 | 1.48, 1.39, 1.31 | 1.51, 1.42, 1.32 |
| Requests for each time step | 3.3, 3.4, 3.0 | 3.2, 3.4, 2.9 | 6.3, 6.7, 5.2 | 5.6, 6.3, 5.1 |

The strict model's p95 is 2.8, 2.1 and 4.5.

**Choice: whole.** My guess was wrong. Parts save a quarter of the bytes and double the requests, which then become the limit. And a burst is just when several users want the same year, so that is the worst time to stop sharing.

## What each small change gains

Together they are within the noise, as the first two columns show.

| Change | By itself | |
|---|---|---|
| A folder's documents in Zarr 2 are read together | Planning makes 7 round trips in a row, and not 10 (counted in the code, against a log of the ten) | Kept |
| A lookup of versions waits 3 ms for other callers | At most 5% fewer requests for metadata | Dropped |
| Whether to await another job counts a region's requests too | Not seen on this day | Dropped |

## An earlier measurement was limited by its cores

75b7ee34 had been measured beside 0.8.0 with three days side by side, on 10 cores each, and a busier host for the newer build. That was one round, on seeds 8, 9 and 10, with all answers right.

| | 0.8.0 | 75b7ee34 |
|---|---|---|
| Median | 5.96, 6.20, 5.66 | 2.23, 3.88, 2.79 |
| p95 | 20.5, 16.2, 20.3 | 18.9, 13.3, 15.5 |
| Globes, p95 | 8.5, 6.6, 8.8 | 12.3, 10.0, 8.1 |
| Two-year p95 over a cold globe | 6.9, 5.3, 6.1 | 7.9, 5.7, 4.2 |

With 32 cores to draw on, one run of the same build on seed 8 gave a median of 1.38, a p95 of 5.7, and 3.6 for globes. The benchmark's eight nodes have 24 threads, and a burst uses them.

## Beside 0.8.0

3763eed2, which has the chosen rule, in turn with 0.8.0 on seeds 14, 15 and 16. Both kinds of day ran side by side on 32 cores, and only the newer build had `--uniform-access`. All 1,440 answers were right.
The host took a third of the cores from the newer build on seed 15 alone, and a tenth from both on seed 16. The strict model's p95 is 6.9, 2.0 and 2.8.

| | 0.8.0, precompute | 3763eed2, precompute | 0.8.0, without | 3763eed2, without |
|---|---|---|---|---|
| Median | 7.4, 3.6, 5.0 | 2.0, 2.9, 1.7 | 5.7, 3.3, 4.2 | 2.6, 3.7, 2.2 |
| p95 | 25.9, 14.1, 16.3 | 13.3, **15.3**, 7.1 | 25.0, 15.1, 19.0 | 17.6, **32.1**, 12.1 |
| Globes, p95 | 10.1, 6.4, 8.7 | 9.5, **15.3**, 7.5 | 10.8, 6.6, 7.8 | **17.0, 32.6, 14.3** |
| Two-year p95 over a cold globe | 9.6, 5.8, 4.5 | 7.5, **7.4**, 4.0 | 8.1, 5.4, 5.6 | **10.9, 24.1**, 3.6 |
| Bytes over those needed | 2.5, 2.1, 2.1 | 1.9, 1.8, 1.8 | 2.6, 2.4, 2.4 | 1.3, 1.4, 1.3 |
| Requests for each time step | 9.4, 12.5, 14.0 | 3.2, 3.6, 3.7 | 8.6, 10.8, 12.1 | 5.1, 6.8, 6.3 |
| Longest repeat, s | 30, 16, 16 | 2.9, 5.4, 2.9 | 29, 24, 19 | 3.8, 4.6, 2.8 |

**Without precomputing, the slowest globes wait longer than in 0.8.0 on every seed.** My guess is that regions, which go first, now use up the store's requests, and leave no whole chunks in the local caches.

## What is left to try

The cheapest trial is to fetch ERA5's chunks whole for the local cache again, by raising `SMALL_CHUNK_BYTES`: sharing whole chunks won here, and that is the same choice.

Without precomputing, a day made 18,700 requests for the tables of 9,700 different chunks, and fetched many blocks twice. The local cache serves a part only to the same region ([4112](4112-the-local-cache-keeps-a-regions-part.md)), whereas the model's serves any.
A cache of tables and blocks would close much of that gap. In a burst, two thirds of all requests are for metadata: eleven HEADs for each of about five looks that a job takes.
