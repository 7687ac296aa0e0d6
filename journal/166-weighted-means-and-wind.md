# 166. The speed of weighted means and of wind speed

**Problem.** An area-weighted mean was 2.6 times as fast as Dask, and wind speed on zstd 3.2 times. The aim for both is 5.

All figures here are from one quiet VM of 8 cores, on 30 hourly years of 128 x 144 with Blosc (10.5 GB), and two years of `u` and `v` of 150 x 600 with zstd (7.5 GB).

## The weighted mean

The guess was that the exact sum costs too much. It took 14% of the CPU time, and the sums were already made at the readers. **The job took 2.9 s on 8 cores, as it had on 32.**
So it was bound by its 128 small sub-shuffles, of which there are now fewer (journal 160), and by fixed costs.

| Change | What it saves |
|---|---|
| Sum a row in registers, where its exponents prove that exact | A plain mean over space: 11.0 to 9.7 s of user time |
| Shuffled LZ4 for intermediate files, in place of `zstd:1` | The mean: 2.82 to 2.61 s. A yearly maximum of five-day sums: 9.6 to 7.2 s. |
| Longer chunks for the final series | zarr-python took 0.25 s to read its 261 files |

Those are medians of three. Uncompressed intermediate files took 2.64 and 7.9 s, and `zstd:-5` took 2.33 and 8.5 s. The settings did not alternate, so the mean's differences are within the noise.

A reduction that knows its weights would need no second stage. A plain mean over space shows what it could reach: 12 core-seconds, against 15 to 18. It was not built, since it would serve only weights
along one axis, and on a real grid the first stage leaves a tenth as much.

## Wind speed

A map reads each chunk by itself, and so made a zstd context for each. That runs `cpuid`, which traps in a virtual machine: 4% of the time on small chunks. Each thread now keeps one.
The daily maximum went from 14.0 to 12.4 s of user time. **About three quarters of the rest is inside zstd,** which Dask pays too. So no change to the engine can make that job five times as fast as Dask on this input.
