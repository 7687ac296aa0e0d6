# 137: Weighted means in one read, and lengths of spells

Subsystem: Reductions, expressions and climate indices

**Weighted means.** As two sums, a weighted mean reads its input twice, since the sums are of different maps. The reduction `ratio_of_sums` takes both maps in one read.
But each element then costs two `float64` values. Area weights do not vary with longitude, so Python first sums and counts the stored values along the dimensions that the
weights lack, and weights those sums in a small second stage. The command line cannot know the dimensions of its weights, and always takes the general way.

`make bench-indices` on 32 cores, with 30 hourly years of 128 x 144 cells, in one run of the benchmark:

| Engine | Input | Time | Peak memory |
|---|---|---|---|
| Gridshift | Zarr with Blosc, 10.5 GB | 2.7 to 3.0 s | 1.2 GB |
| xarray on Dask, 31 days to a task | The same | 7.4 s | 20 GB |
| xarray on Dask, 8 days to a task | The same | 16.0 s | 17 GB |
| Gridshift | NetCDF, 8.3 GB | 3.6 to 3.9 s | 1.1 GB |
| CDO, a process for each file on all cores | The same | 6.1 s | 2.7 GB |

That is 2.6 times as fast as Dask, so the target of 5 is missed, and 1.7 times as fast as CDO. Where the 2.9 s go was not examined.

**Run lengths** seem to need their values in order.

| Option | Against it |
|---|---|
| A function of whole series, and then a sum | Shuffles whole series, and writes a full-size intermediate array |
| A prefix, a suffix and a best run for each batch | Batches arrive in any order, and are not stretches of time |
| **A bitmap of each cell's true positions** | The state grows with the period: 48 bytes for a year of days |

Merging bitmaps is an OR, so this is an ordinary reduction. It runs at the readers or on a tile, after any `resample`, and beside other reductions. The bitmap is a ring that
is one bit longer than the longest period, so an accumulator need not know where its period starts.

The planner binds that length to the reduction. A first version added it as a field, which changed the stored form of precompute declarations. It is now a suffix of the reduction's text.

**`diff`** is a map of two selections that are aligned by position. It reads its input twice, but needs no whole series. **`polyfit`** uses the exact sums of a covariance.
