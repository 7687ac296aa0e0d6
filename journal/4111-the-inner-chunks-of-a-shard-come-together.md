# 4111: The inner chunks of a shard come together

Subsystem: Zarr, codecs and CF conventions

**Problem.** A globe in hourly shards of 29 inner chunks took 47 to 55 requests a step. I took the cause to be the small cache of indexes. There were four.

| Cause | Now |
|---|---|
| A quantile reads its inputs in a random order, so two inner chunks of a shard were seldom in one batch, and the cache of 256 indexes seldom hit | *Steps* are shuffled, and the inputs of a step stay together. Each cell's sample is as random as before. With one input a step, the order is the same as it was. |
| Concurrent reads each fetched the index | One read, which the others wait for. The cache holds 4 MiB, and is a tree. |
| Each inner chunk was a request | Neighbours are merged by the model of [4110](4110-fetching-only-the-parts-of-a-chunk.md), up to 4 MiB and within the fetch's memory. |
| The planner cut an hourly year into 10 to 50 sub-shuffles, wherever tiles and inner chunks lined up. Each fetched every index again. | Slices are merged until each has 8 MiB of a step of a shard, or all of it. |

The last showed only in the plans of hourly years, and in a test of three steps, which took 264 requests. The benchmark's 480 steps hid it.

## Options

| Option | |
|---|---|
| Shuffle whole shards | A shard of a day or a month would make the first sample a few spells of weather. |
| A cache of indexes for the whole node | It outlives every reservation, and ten sub-shuffles would still make ten short requests a step. |
| Receive a merged range straight into the chunks' buffers | zarr writes inner chunks in Morton order, so it needs a scattering download. A copy of the stored bytes costs little beside decoding them. |

If a merged request finds another version, its chunks are fetched singly, which reads the index again. Recent objects and absent inner chunks always go singly.

## Measured

`bench.stores.parts --cases shards`: 480 steps from a store with 30 ms, 200 MB/s and 500 requests a second, whose ideal wait is 5.4 s. There was time for only one run in each row, and two of 0.8.0.

| | Seconds | Over the ideal | Requests a step |
|---|---|---|---|
| 0.8.0 | 43.0, 42.8 | 8.0 | 46.7 |
| The first three changes, unoptimised | 7.8 | 1.45 | 5.1 |
| All four | 6.3 | 1.18 | 2.9 |

From files, 0.8.0 took 1.82, 1.82 and 1.61 s, and all four 1.59, 1.37 and 1.53 s. The test of three steps now takes 15 requests.

**What it costs.** Sharded sources with small inner chunks get other sub-shuffles than in 0.8.0. With a local cache, batches are grouped by the homes of their chunks, which parts neighbours again; that was not measured.
