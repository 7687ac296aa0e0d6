# 1505: How much of the shuffle to skip where nothing has to move

Subsystem: The shuffle, and its speed

## The problem

An expression, a short period or a statistic of time series needs no second node. Yet its blocks went through a frame to an owner's task on another thread, and waited there until their whole shard was complete.

I expected that path to be most of the time. In a profile of `t2m - 273.15` all copies together were 4 to 6%. The rest was the codecs, fresh pages and syncs
(journals [1502](1502-slabs-of-huge-pages.md) to [1504](1504-staging-with-direct-io.md)).

## Options

**Finish and compress each tile as soon as it is complete.** The encoded chunks replaced its blocks, and were spilled and saved like them. So one file could use all cores, and blocks were freed early.
It is the commit "Finish each tile of a shard as soon as it is complete". Alternate runs on 1.8 GB and eight cores:

| | With their shard, s | User core-seconds | Each by itself, s | User core-seconds |
|---|---|---|---|---|
| `t2m - 273.15` | 1.95 (the first run), 1.11, 1.25, 1.19 | 3.3 to 4.1 | 1.24, 1.21, 1.30, 1.33 | 4.4 to 4.7 |
| Anomalies | 2.34, 2.49, 2.43 | 7.5 to 7.8 | 2.35, 2.23, 2.48 | 8.3 to 9.5 |

It lost, by one more copy and one more task for each tile, and was taken out. A commit has up to 16 shards anyway, so it might still win on far more cores. That was not measured.

**Insert a node's own blocks on the reader's thread.** This was kept. A batch is one task again, where each frame took two changes of thread. It is not done with feedback, nor when the owner might spill,
since the reader would hold a core while it waits for the disk. In the simulation, where each task is slow, a climatology on one node went from 430 to 396 s. It was not timed by itself on real cores.

**A second path without blocks** was not built. It would need its own recovery, checkpoints and counts, to save those 4 to 6%.

## What is left

On a cluster the leader still hands batches to any reader, so a short period's partial results travel although their reader could own them.

## Found on the way

The checkpoint of a rechunk with streamed tiles was never restored, because the longest block that it could take back was 0 bytes.

## The main job afterwards

`bench.speed.one_machine`, 12.6 GB on 16 quiet cores, alternately. Nothing was gained, and it takes a tenth more memory.

| Seconds | 1d1c6d4b | f3ecc39c | Bare decoding |
|---|---|---|---|
| zstd | 2.36, 2.57, 2.86 | 2.45, 2.32, 2.79 | 1.05 to 1.43 |
| Blosc | 1.65, 1.69, 1.89 | 1.67, 1.67, 1.75 | 0.32 to 0.38 |
