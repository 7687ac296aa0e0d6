# 1501: Series go by strips, and coarsened maps by rows of blocks

Subsystem: The shuffle, and its speed

## The problem

- A rolling mean was the slowest request of the sweep. A whole tile was decoded to `float64` in fresh small pages, and each series was gathered with a cache miss for each value.
  It went through a scalar exact sum, and the result was copied once more.
- `coarsen(lat=4, lon=4)` worked out the geometry of each block of 16 values by itself.

## What changed

- Neighbouring series are decoded together, in a strip that stays in the cache. A rolling sum or mean slides over the rows of a strip with the vector form of the same exact sums.
- A tile operation writes an output in its place.
- If two axes are cut into groups and the last one's are short, cells are numbered in C order, and one slice spans a row of blocks. Every exchange gains by that, the quantiles too.

Single runs on 1.8 GB and four cores, with zstd, which takes about half of the times after the change:

| | User and system core-seconds before | After | Page faults before | After |
|---|---|---|---|---|
| Rolling mean of 48 hours | 42.8 | 25.7 | 1,240,000 | 70,000 |
| `cumsum` of time series | 20.5 | 15.6 | 1,045,000 | 19,000 |

Both also had the slabs of [journal 1502](1502-slabs-of-huge-pages.md). `coarsen` takes 4.6 user core-seconds now. It took 23.7 in a build without inlining, where a plain mean took 4.8.

## Options weighed, and not built

- Summing blocks first and scattering the sums would have served only sums of `float32`.
- C order for every tile would ruin arrays whose last axis is time, if they have short chunks: their runs would have one value.
