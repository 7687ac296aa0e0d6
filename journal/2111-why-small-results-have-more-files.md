# 2111: A yearly p90 and a zonal mean keep more files than their bytes need

Subsystem: Plans and the planner

## The problem

At full size, six of eight everyday requests make no more files than their result needs at 64 MB a file ([2003](2003-what-the-sweep-still-misses.md)).
A yearly p90 of 45 years makes 85,140 for 2,847, and a zonal mean 23,910 for 1,109. Both read thousands of times what they write, and a file has one owner.

`--encoding shards=` can ask for files of 64 MB, so their cost was measured without changing the planner.

## Files of 64 MB for the p90

From `plan`, for two years on 600 nodes:

| | As it is | Shards of 2850 x 2850 |
|---|---|---|
| Files | 3,784 | 128 |
| Shards, and so the most owners, of a year | 946 | 32 |
| Nodes of 4 GiB, with 20 GB of scratch | runs | refused: a shard takes up to 306 GiB |
| Nodes of 64 GiB, with no scratch | runs | refused |
| Nodes of 64 GiB, with 2 TB of scratch | runs | runs |

## Files of 64 MB for the zonal mean

Shards of 715 x 11250 give 1,104 files, which meets the target. One such shard was computed from a grid of 11250 x 64, so that the result has its full size.
Eight nodes of one thread ran each layout three times, alternately. The values were equal.

| | Files of each array | Seconds | The largest node's memory |
|---|---|---|---|
| Shards of 3 MB, as they are | 22 | 0.6, 0.5, 0.5 | 151 to 173 MiB |
| One of 64 MB | 1 | 4.2, 3.7, 3.1 | 2,234 MiB |

Nodes of 700 MiB with 1 GiB of scratch run the first, and refuse the second. At full size 600 nodes should read that shard's input in about 2 s, so a month would take over twice as long.
A job of many commits could hide that time, but not the memory.

## The choice

**Both stay as they are, and miss the target.** They make one file for each 5 or 17 GB that they read. Larger files would refuse jobs that run today, and slow the others.

Two designs would give large files and many owners. Neither was built:

- **Several owners write one file,** as parts of an upload. S3 wants parts of at least 5 MiB, and a p90's shard is 2 MB before compression. A folder would need offsets that nobody knows until all parts are compressed.
- **A second step joins the staged files** before the commit. It would copy only 4 GB for a year of 8.9 TB, so it is the one to try. But it is a new step between the seal and the commit,
  which must survive lost nodes, and which the result cache and updates must know of.
