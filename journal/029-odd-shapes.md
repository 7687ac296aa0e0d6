# 029: Unusual chunk shapes, and archives that xarray wrote

Subsystem: The shuffle, and its speed

Kind: measurement

**The problem.** Everything had been tuned on tiles of 75 x 75. We asked for other shapes, and compared
some forty archives written by xarray, in both Zarr formats, with xarray's own answers.

One node with two threads; a year of hours of 100 x 200 unless said otherwise. Single runs on a machine
with a load average of 140 to 250, so only the large differences mean anything.

| | before (b32456b) | after (527a4b5) |
|---|---|---|
| 90th percentile, 2 x 2 chunks | 30 s | 1.3 s |
| the same in 128 MiB, with 16 MiB of scratch | stopped at 60 s | 1.8 s |
| 90th percentile, 1 x 1 | 40 s | 0.8 s |
| rechunk to a series for each cell | stopped at 60 s | 2.4 s |
| a day's maxima of 1000 x 2000, 1 x 1 | stopped at 60 s | 1.5 s |
| the mean over space of each hour | 37 s, 26,290 files | 0.3 s, 19 files |
| daily means of 40 x 50, stored as series of 2 x 2 | stopped at 60 s, 345,048 files | 1.3 s, 2,510 files |

**Pieces of four bytes.** With chunks of one cell, each value travelled with its own header: 5.0 GB were
sent for 0.7 GB of input. No faster bookkeeping would cure that. Such results were already gathered in
Zarr shards, and a shard already had one owner, so now the shard is the tile, and the encoder dices it
into the chunks that were asked for. Readers, owners and kernels did not change. It is done only where
pieces are under 1 KiB and there are very many, so the main job is planned as before. Results of up to
2,000 files are still not sharded, and keep their small pieces.

**Files were counted for one sub-shuffle.** A source that is chunked in space has many, each under the
limit. They are now counted over a span of time, and not over the job, so that a year is still the same
in every request.

**A sub-shuffle for each hour.** A reduction over space kept the source's chunks in time. Unless the
request gives a length, it now takes longer ones. Whoever asks for `time=1` still gets a manifest for
each hour, at some milliseconds each, because sub-shuffles are the connected components and no coarser.
A profile of that showed the plan's size being summed again for every report of progress. It is now kept.

**Filters.** zarrs has no `delta` or `lz4`, and answers must have NumPy's roundings. In Zarr v2 a filter
maps bytes to bytes, and v3's can be reworded to do so too, so one small codec undoes them all. It is
registered with zarrs because a time coordinate is the likeliest array to have `delta`.

**xarray's keywords.** `ddof`, `min_count` and `skipna=False` could have been applied in Python from the
counts, but then the stored result would not be what was asked for. The kernel applies them as it
finishes a tile. `"YE"` and `groupby("time.year")` only change labels, and are left to Python.

**Two wrong answers.** The client kept only the first of two steps with the same time. And NaT in an
array of durations counted as the least integer.

**Not built.** Selections with gaps: a selection is one range on each axis, in the planner and in every
kernel. Seasons and climatologies. A rechunk tile larger than memory ([024](024-tight-budgets.md)).
