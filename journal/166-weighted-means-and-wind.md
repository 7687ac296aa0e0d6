# 166: The speed of weighted means and of wind speed

Subsystem: The shuffle, and its speed

**Problem.** An area-weighted mean was 2.6 times as fast as Dask, and wind speed on zstd 3.2 times. The aim for both is 5.

All figures here are from one VM of 8 cores, on 30 hourly years of 128 x 144 with Blosc (10.5 GB), and two years of `u` and `v` of 150 x 600 with zstd (7.5 GB).
The VM's speed changed by 60% within half an hour, so only the last table, whose runs alternated, compares versions.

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
On these larger chunks the gain is within the noise. **About three quarters of the rest is inside zstd,** which Dask pays too. So no change to the engine can make that job five times as fast as Dask on this input.

## Daily sums on one core

A trace of the five-day sums showed one busy core for each sub-shuffle. A reader's batches are made long enough for partial results to be a 32nd of their input, and a day has only 24 values,
so two years were one batch. A lone node now makes a batch for each core in such a case, and then finds that values are cheaper than partial results. That took the job from 14.2, 11.6, 14.6 and 11.8 s to
9.7, 8.2, 9.6 and 8.6 s, with a third more CPU time. **Not solved:** a gang of several nodes still reads daily sums with one core of each. The sizer assumes that every batch touches every cell, which consecutive days do not.

## Before and after

Six alternating runs of 56d4b712 and of bac62705's engine, which also has journal 160's changes, but not the one above. Medians, in seconds.

| Job | Before | After |
|---|---|---|
| Weighted mean | 4.5 | 3.0 |
| Yearly maximum of five-day sums | 16.7 | 13.0 |
| 90th percentile of the daily maximum wind | 3.55 | 3.42 |
| 98th percentile of the hourly wind | 4.9 | 4.7 |
