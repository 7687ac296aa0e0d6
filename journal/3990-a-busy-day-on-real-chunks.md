# 3990: A busy day on ERA5's chunks, with each wait over its own ideal

Subsystem: Scheduling and sharing a cluster

Kind: measurement

**Problem.** The day of [1442](1442-harder-days.md) had a grid of 18 x 36, chunks of 60 kB, a delay of 5 ms, and a store that queued requests and never refused one. It compared every wait with a cold globe.
So it could not show what a review on ERA5's grid found: a region fetches whole chunks, cached answers ask for every object, and the slowest 5% wait 12 to 30 times their ideal.
The next speed work needs a benchmark that shows those. [bench/README.md](../bench/README.md#a-hundred-users) describes the new day. The engine is unchanged.

## Choices

| Question | Choice | Not chosen |
|---|---|---|
| 45 years in 2 GB | 256 chunks for each of three variables (1.4 GB), under 16,000 keys. Each year takes its own random part of them, in the order of the seasons. | Step modulo the pool: long years would all have the same quantiles. The check now fails if two years have the same map of p90, mean, minimum or maximum. Single cells can still agree. |
| The order of Blosc's blocks | Compress with numcodecs, and then store the blocks in a seeded random order. | Leaving it to numcodecs: see below. |
| The store | `distant-store`, in Rust, which also serves the archive from memory. It replaces the store in Python. | Keeping both. The one in Python had no tail, 503 or connection speed, and the proxy had most of those. Python was not timed on 4 MB chunks. |
| The request limit in the ideal | The longer of the time for the bytes and for one request a chunk. | Bytes alone: a two-year region would then need 0.3 to 0.5 s, which 500 requests a second do not allow. Two requests a chunk: a reader that has kept the table needs one. |
| Needed bytes and steps | What several requests need counts once. | The sum over requests, which is 2 to 4 times as large, so that a cache would hide waste. The report prints it too. |
| Time | Real time, and the long jobs run to their end. | Skipping idle time and cancelling long jobs, as before. What a cancelled job needed is not defined. |
| Slow links | A port of the store for each. | Telling nodes apart by their access keys, which the server of the results would refuse. The local caches still hit across ports (48 of 48 reads). |

A reader that first fetches each table makes two requests a step. A cold two-year region of one block then waits at least 1.46 s, or 1.5 times its ideal.

The day no longer runs on separate machines. The store listens only on loopback.

## What I guessed wrong

I expected numcodecs on the main thread to write blocks out of order, as it did in a first trial. In the first pool **none** of 256 chunks was: importing zarr turns its threads off.
With threads turned on again, 37% were on this loaded machine. So the archive would have depended on the machine that wrote it. With the seeded order all are out of order, and the same everywhere.

## The store is not the limit

curl with 100 or 300 connections, on six loaded cores that it shared with the store, which was built without the release profile. Single runs.

| Set | Served | The store's processor time |
|---|---|---|
| No limits, whole chunks | 1,500 MB/s | 0.4 s a GB |
| No limits, 48 bytes | 13,600 requests a second | 25 µs each |
| 200 MB/s: whole chunks; ranges of 240 kB | 199 MB/s; 199 MB/s | 0.15 cores |
| 500 requests a second; 5,500 | 510; 5,588, with the first burst | 0.1; 0.3 cores |

In a day it takes 0.12 to 0.17 cores, which the report prints.

## 0.8.0, on a loaded machine

**The waits mean little.** Eight nodes of one thread and 1 GiB shared six cores with other programs, at a load of 110 to 300 on 32 cores. Single runs of the default day. All 360 answers were right.

| | Seed 31 | Seed 32 | Seed 33, precomputing |
|---|---|---|---|
| Lost | one node | the coordinator | two nodes |
| Bytes over needed | 2.23 | 2.89 | 2.40 |
| Requests for each time step; without the refused ones | 9.4; 4.8 | 6.9; 3.9 | 8.7; 4.6 |
| Wait over ideal, median and p95 (loaded) | 4.2, 13.6 | 5.4, 39.2 | 8.8, 89.9 |
| The model's | 0.64, 1.52 | 0.64, 2.58 | 0.70, 1.84 |
| p95 of two years over a cold globe (loaded); the model's | 4.7; 0.75 | 10.7; 2.43 | 24.3; 2.04 |
| Longest repeat (loaded) | 19 s | 16 s | 19 s |

The counts depend on load too, though less: refusals on how fast the nodes ask, and bytes on what the caches have taken in by the next request.
They are lower than the review's 5 to 7 and 13 to 17. A likely cause is the long jobs, whose 85 years are most of the steps that a day needs, and are seldom asked for again.

On seed 31 the store served 12,000 whole chunks, 26,000 checks of one byte, 11,000 requests for metadata and 1,000 listings, and refused 49,000 more.
A job makes about 90 requests for metadata, mostly HEADs of the same dozen objects. Beside two years of 120 steps that weighs 73 times as much as beside hourly ones.
Nine of the eleven slowest requests spent most of their time in the queue, while the store used 54 to 79% of its requests. Several of them needed nothing from it but checks.

On eight other seeds the model's p95 is 1.08 to 1.81 in the best order, and 1.24 to 1.99 with the shortest first. So twice the ideal is within reach on most days, but not on seed 32.
