# 1421: The commit, the tile and the file are each chosen by bytes

Subsystem: Plans and the planner

Supersedes the sub-shuffles and shards of [002](002-planner.md), and "a sub-shuffle for each hour" in journal 029.

## The problem

A sub-shuffle was the smallest part that shares no input, a reduced tile was 75 x 75, and each sub-shuffle could have 2,000 files. So each hour of an expression
was a commit, and a daily mean of the full archive made 31 million files.

## The rules

Each applies only above 64 parts, and depends only on the request and the source.

- **The tile** grows along time to about 0.5 MB of result. In space, short periods get multiples of 75, so tiles still line up with precomputed ones.
  A tile of partial aggregates is no longer limited by its input, which its owner never holds.
- **The commit** grows to 1 GB of result, or 64 MB of a reduction, and stops at about a year. Years are never merged, nor months that read 64 MB, so the cache shares them as before.
  A request that names its time chunks keeps a commit for each. A slice of time is cut into at most 1,024 in space.
- **The file.** The limit of 2,000 is now for a year, not for a sub-shuffle. Without asked chunks, shards grow to 64 MB, and stop at 16 for a commit.

They replace three limits on the number of a series' tiles, which depended on the kind of stage.

## At full size, from `plan`

| 45 years of 11250 x 22500 | Sub-shuffles before | After | Files before | After | Result / 64 MB |
|---|---|---|---|---|---|
| Daily mean | 16,437 | 16,437 | 31,098,804 | 920,472 | 1,040,153 |
| Monthly mean | 540 | 540 | 1,021,680 | 30,240 | 34,171 |
| Monthly p90 | 540 | 540 | 1,021,680 | 77,760 | 34,171 |
| Yearly p90 | 45 | 45 | 85,140 | 85,140 | 2,847 |
| Zonal mean | 394,488 | 997 | 1,577,952 | 23,910 | 1,109 |
| Global mean | 394,488 | 46 | 788,976 | 362 | 1 |
| Hours of 100 x 100 cells | 30,346 | 40 | 30,346 | 633 | 246 |
| A copy, at 721 x 1440 | 394,488 | 1,541 | 394,488 | 24,656 | 25,598 |

**Where the input is far larger than the result, there are still more files than the result needs.** A file has one owner. At 64 MB a file, a year of the main job would have 32 owners
on 600 nodes. Mending that needs files that several owners write. A second stage that copies would do it, but results of such stages are not cached.

## On four cores

A synthetic year of 90 x 180, local nodes, development builds, three alternating runs. All values were equal. The two builds also differ in other changes of that hour.

| Seconds | Before | After |
|---|---|---|
| A copy of 2,160 hours | 4.04, 3.91, 4.14 | 0.33, 0.34, 0.36 |
| Daily mean | 1.19, 1.14, 1.16 | 0.40, 0.45, 0.47 |
| Zonal mean | 0.68, 0.63, 0.63 | 0.30, 0.33, 0.31 |
| Daily median | 1.47, 1.45, 1.44 | 0.98, 0.95, 0.97 |
| Global mean | 0.10, 0.10, 0.10 | 0.25, 0.25, 0.24 |

The last row comes from those other changes: with the old tiles and commits, the new build takes 0.23 s.

## What it costs

- A shard of chunks under 1 MiB is made in memory. A copy of 180 x 360 needs nodes of 107 MiB, where 40 MiB did.
- A sub-shuffle of one chunk ran on one node, and sent nothing. So merged ones whose inputs are their tiles also get one node each, while there are enough of them.

## Options weighed, and not built

- Merging by bytes with no threshold. It would save a small request a few commits at most, and the fault tests would lose their several sub-shuffles.
- Merging commits although the request names its time chunks. Users would then have no way to ask for fine commits.
