# 133: Day-of-year percentiles: short windows are selected by insertion

Subsystem: Reductions, expressions and climate indices

## The problem

The day-of-year percentile took 33.7 s on 32 cores ([journal 132](132-climatology-speed.md)), which was read as 6 microseconds of one core for each window.
That was wrong. A release build needs 1.8 microseconds for all its work, or about 290 core-seconds for the whole job, which is 9 s of 32 cores.
So most of those 33.7 s were idle cores, or costs that appear only at full size. **Which of them is not known.** A node runs two sub-shuffles at once,
and each has only 84 tiles.

Of the CPU time, quickselect took 13%. More went to copying: each value was copied into its window, into a block and into its column, five times over.

## The choice

The 90th percentile of 150 values is among their 18 greatest. Each cell keeps that many keys in order, and every row is inserted with `min` and `max`, for 16
cells at once. The rows are read where they lie in the gathered tile, so nothing is copied or transposed. The two keys go to the code that interpolates every other
quantile, so the bits are the same.

Insertion serves quantiles in one tail, with lists of at most 256 bytes, if time comes before the kept axes. That limit is estimated, not measured. All else goes
through a block as before. Only windows use insertion.

These are the node's CPU seconds for 54 days of the year, over 30 years of 512 x 864 cells. Each figure is one run, with 32 threads on 6 or 8 cores of a very busy
machine, which had no instruction counters. All runs wrote the same bytes.

| Version | User | System | Reading the rows and inserting them, by `perf` |
|---|---|---|---|
| Through a block | 32.0, 33.1 | 9.6, 9.6 | |
| Insertion | 17.9, 22.2 | 6.5, 13.8 | 7.6 |
| Insertion, with rows prefetched (kept) | 17.2, 20.1 | 8.9, 11.5 | 6.3 |

User time falls by about 43%. System time is mostly page faults and waking threads, and shows no change beyond its noise. The prefetch's gain shows only in the profile.
The whole job later took 18.7 to 19.7 s, on other machines ([journal 132](132-climatology-speed.md#beside-dask)).

Sharing sorted lists between neighbouring days was not built. It could save at most the 6.3 s. Ten times xclim's speed would be about 1 s, and merely reading
this input takes 2 s, so no kernel can reach that aim on this input.

## Anomalies: profiled, and unchanged

Three years of the benchmark's grid take 15.5 core-seconds, so thirty take about 155, or 5 s of 32 cores, where 15.7 s were measured. No one cost stands out:

| Work | Share of CPU time |
|---|---|
| Decoding the input twice | 14% |
| Copying | 13% |
| Encoding the result | 13% |
| Clearing new pages | 8% |
| Waking threads | 7% |
| Packing and unpacking blocks, on one node | 6% |

So cores are idle here too. Two suspects, neither proved:

- The second stage has 64 sub-shuffles, of which a node runs two at once. Before it commits, each looks up the versions of all 10,958 input chunks, one after another
  (journal 093).
- A tile is a single input chunk, and still goes through a block and an owner.

Storing the climatology first is no remedy. On a grid of 32 x 36 that gave 2,740 sub-shuffles of one tile each, and took 28 core-seconds, where the two stages together took 14 to 18.
