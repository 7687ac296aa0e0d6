# 2003: The requests of the sweep that are still slow, and the floor of each

Subsystem: The shuffle, and its speed

Kind: measurement

The local runs are on 0.9 GB and eight cores of their own, in an overloaded machine, alternately. Journals [2000](2000-the-memory-of-a-question.md) to [2002](2002-idle-cores-in-stored-results.md) have what was mended.

## The whole sweep

**It was not run on 16 quiet cores or on a gigabyte, as the target asks:** that machine was in use. [Speed](../docs/speed.md) has one run of each request here, with every answer checked.
Five of 51 are above 0.8, and the geometric mean is 0.34. Of the 44 earlier requests it is 0.31. That is not comparable with their 0.44 on 16 cores and 1.8 GB, since fewer cores hide our fixed costs.

- `tiny` first took 3.01 s for the peer's 1.69, in what I take to have been a cold cache. The table has its second run, 0.31 for 2.05. With the first, six are above 0.8, and the mean is 0.36.
- `celsius` (1.00) is bound by the same two codecs as the peer, and then starts a node and syncs. Journal 2002 has those costs.
- `load` (1.12) took 2.42 s, and 0.86 for 1.36 in an earlier run with warm pages. The result is held twice, and passes through one socket. Nothing was tried for that.
- `regions` (0.82) fell from 0.58 to 0.26 s in journal 2000, and took 0.33 here. It plans three times in Python.
- On ten times the input, three requests took 4.7 to 7.5 times as long, in 1.1 to 1.5 times the memory.

## Uncompressed NetCDF

I tried what I thought would reach the target: compute the result in memory, with no job and no staged files, and write it once.

| Seconds | |
|---|---|
| `to_netcdf` as it is | 3.31, 3.16, 1.97 |
| `compute`, xarray's `to_netcdf`, and a sync | 3.36, 3.29, 2.37 |
| Only `write` and `fsync` of those bytes, from memory | 0.59, 0.50, 0.63 |
| The peer | 0.90, 0.70, 0.72 |
| The peer, and a sync | 1.29, 1.04, 1.01 |

It gained nothing, since it needs twice the result in fresh memory, which was slow to fault in here. And the bare write takes 0.66 to 0.88 of the time of the peer, which does not sync.
So 0.8 is about the floor for a file that is durable when the call returns, even if reading and computing were hidden behind it. Journal 1540 has the other attempts. The default is compressed, and takes a seventh of the peer's time.

## A user's function

Of 1.84 s, reading took 0.25 and the function 0.28. The rest is what makes it safe: 0.67 for the trial and the comparison in new processes, 0.20 to start the children, and 0.43 to start, commit, end and read back a job.
To bound what overlapping the checks could gain, I took both out:

| Seconds | |
|---|---|
| As it is | 2.23, 1.93, 1.79, 1.97 |
| With no trial and no comparison | 1.44, 1.20, 1.19, 1.30 |
| The peer, which calls it on its own threads | 1.24, 0.90, 0.98, 1.05 |

So no change to the checks reaches 0.8, and they stay. It would also take children that stay up, under the engine that answers from memory. That was not built. The cost is about a second, whatever the input's size.

## The rechunk

On 0.9 GB it takes 2.3 user core-seconds, of which LZ4 has over half, and 0.7 to 6 in the kernel, which clears fresh pages. Nothing can be written before the last hour is read, so reading and compressing do not overlap.
The benchmark beside Dask P2P writes zstd at 0.43 GB/s a core (journal 1543). For 12.6 GB on 16 cores that is 1.8 s, after 1.1 s of decoding. So the codecs alone take 2.9 of the 3.2 s that four times Dask would allow,
before 12.6 GB of pages are cleared and 8 GB are synced. The target is beyond this machine with that codec. We take 7.1 s, so there is still room. Journal 2002 has one attempt, which was not timed at that size.

## Small questions

On that busy machine six of the twelve questions of `bench.speed.small_questions` took under 20 ms, and the others 20 to 36. The slowest plan twice or make weights in Python. Journal 1520 has the breakdown.

## Files at full size

From `plan`, for 45 years of 11250 x 22500:

| | Sub-shuffles | Files | Result / 64 MB |
|---|---|---|---|
| `t2m - 273.15` | 394,488 | 394,488 | 6,240,000 |
| Anomalies | 76 | 416,088 | 6,240,000 |
| Rolling mean | 263 | 8,757,900 | 12,480,000 |
| Mean of three hours | 16,437 | 6,246,060 | 8,320,000 |
| Daily mean | 16,437 | 920,472 | 1,040,000 |
| Monthly mean | 540 | 30,240 | 34,000 |
| Yearly p90 | 45 | 85,140 | 2,847 |
| Zonal mean | 997 | 23,910 | 1,109 |

These are from before the merges of journal 2002. The last two miss, because a file has one owner (journal 1421).
