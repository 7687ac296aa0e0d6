# 1821: The order of the queue in a burst, and why the p95 cannot be 1.15

Subsystem: Scheduling and sharing a cluster

Status: partly superseded by [1980](1980-a-denser-local-cache.md), [1981](1981-the-coordinator-asks-the-caches.md)

Refines [070](070-one-archive.md) and [1440](1440-one-job-ages-at-a-time.md).

**Problem.** With a store that keeps up ([1820](1820-the-benchmarks-store-was-the-limit.md)), the p95 was still twice the queue model's. We printed the whole queue five times a second, and read what the slowest requests stood behind.

| What the queue showed | Change |
|---|---|
| A job with one year from the result cache fell behind 45-year jobs, and waited 59 s. Its copy's wait for the source counted as use of the cores. | That wait is not counted, and a copy counts as read. |
| A mean fell back as it read, since it delivers only at its end. Other jobs fell back for the time of opening DEST. | Input counts once it is read. A job's first core-second is ignored. |
| The globe waited for every later region, which has fewer result files. A leap year would do the same. | Where the store is the limit, the cores' work runs beside the reads and is not added. Sizes are compared in steps of 19%, and then by arrival. |
| Four requests for the same two years went last, and each waited 27 s. | Small jobs divide the cost of an input that they share. |
| Cached years that a request cuts through, or that a long job had read, were taken for cold. | Inputs are noted as each sub-shuffle ends, by either end. |
| The hottest years were taken for cold, since the coordinator guessed by LRU and the caches keep what is popular. | Inputs that were found in the caches outlast the others. |
| The link was half idle while jobs on cached input ran. | They take no place on the nodes from a job that will wait for the store. A round's checks and its misses go out together. |

## Measurements

Seed 55, cut off after its last burst (95 two-year requests), on eight quiet cores of a machine with a busy disk. Waits are over 2.23 s. These are single runs, of builds without LTO.

| | p50 | p95 | Longest | Mean |
|---|---|---|---|---|
| Before | 0.96 | 11.81 | 16.50 | 2.50 |
| All but the first core-second and the hottest years, and with jobs of up to 21 years sharing | 0.76 | 8.23 | 13.43 | 2.11 |
| With that core-second, and only jobs of up to 5 years sharing | 1.09 | 8.08 | 11.37 | 2.27 |
| The queue model, shortest first | 0.50 | 6.16 | 9.35 | 1.24 |

**The changes were not timed one by one,** and the last two builds differ by no more than noise may. In the first, two 20-year jobs of the same years passed two-year ones together, which is why only small jobs share.
In the model, sharing alone lowers the mean p95 of seeds 50 to 69 from 3.16 to 2.91. First come, first served gives 3.51.

The whole day of seed 41 then had a p50 of 0.72, a p95 of 3.98 and a longest wait of 8.68, where the model's best p95 is 2.12. The store was 95% busy, and all 182 answers were right. That day showed the fault about the hottest years.
With that mended, seed 45, which was not used for tuning and loses a quarter of the nodes, gave 0.72, 3.93 and 8.46, where the model's best p95 is 2.89. Neither day was run with the earlier order on the new store.

## What did not help

We guessed that the caches' admission was at fault, since some years are read twice in a burst. In a model of whole years, over 20 days, the two-year requests read 96 years a day.
They read 95 to 97 if ties go to the newcomer, if short jobs are always admitted, or if long jobs add no popularity. With LRU they read 119. So admission stays.
Taking 20-year jobs for long scans gave 92. That was not built, since it would also keep the main job out of a cache that is only a little larger than it.

## Why no order gives 1.15

A burst brings 25 requests within three times the store's time for two years. Up to ten requests' worth of their input is in no cache, and the store serves one at a time.
The p95 of 150 requests is the eighth slowest, so two bursts decide it. The model has no overheads, faults or ageing, and free hits. Yet on seeds 31 to 49 its best order gives 1.14 to 5.36, and 1.15 or less only once.
On the next day with precomputed statistics it gives 0.96 to 1.62, against a target of 0.3: over 5% of the requests are unusual and need two cold years.
Only a faster store or a larger cache moves those bounds.

The rest of the gap to the model, as the queue shows it:

- A turn of ageing costs the waiting jobs nearly two years of reading, once or twice in a burst. The benchmark skips idle time, so ageing finds no gaps.
- A lost node takes an eighth of every cached year.
- A request to the busy store takes 0.1 to 0.35 s, and a job makes several in turn. That is also what a copy's check costs a job that has waited for a long job's years ([1441](1441-long-jobs-pause-their-reads-on-every-node.md)).

## A box of 1%

`bench.sharing.region` repeats the measurement of [1462](1462-regions-from-pieces-in-the-local-cache.md). On a busy machine the box took 0.22 core-seconds and the globe 3.3, so a 15th, where a 20th is wanted.
The profile is flat: switching threads takes a sixth, allocation a twelfth and LZ4 3%. Nothing was changed.

## Beside one long job

`bench.sharing.two_jobs --read-s 3` on four quiet cores is unchanged. By year it gives 1.05, 1.04 and 1.06; as a whole 1.06, 1.16 and 1.09; and if the long job has begun the same years 1.35, 1.33 and 1.35.
Checking access while the job waits should remove part of that. It needs a new kind of attempt, and was not built.
