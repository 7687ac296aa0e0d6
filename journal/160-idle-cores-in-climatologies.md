# 160: Idle cores in climatologies and in jobs of several stages

Subsystem: The shuffle, and its speed

## The problem

Climatologies missed their aims by up to six times ([journal 132](132-climatology-speed.md)). [Journal 133](133-windows-by-insertion.md) suspected small sub-shuffles, checks and copies.
Timelines and profiles showed a different cause for each job.

| Job | What was seen | What was done, in cefac95d |
|---|---|---|
| All | A sub-shuffle began only when an earlier one had *committed*. The scheduler does not count a committing attempt, but heard of that state only with the next regular heartbeat. | The leader sends a heartbeat as soon as it has every receipt. |
| Anomalies | Each of 64 sub-shuffles listed the 10,958 chunks of the first stage, one month after another. | Four months are listed at once, during the next sub-shuffle's work. A linked stage has at most 24 sub-shuffles, or up to 64 if each gets 1 GiB. |
| Anomalies, TX90p | Blocks were bit-packed and unpacked within one node, which only saves spill. | They are not, if a sub-shuffle takes at most a sixth of the memory. |
| Percentile | Each value was copied out of its view, gathered into fresh pages, and inserted into five lists. | A view's whole chunks are decoded in place. Rows stay in their blocks. Lists are shared between days (below). |
| TX90p | Daily maxima were partial aggregates, each with a count, written cell by cell. | The reader's fold ([journal 098](098-several-inputs.md)) now also serves an extreme that is stored for a later stage. |
| TX90p | Each sub-shuffle of the last stage was one batch, on one core. The sizer assumed that every batch has a partial result for every tile. | A tile is charged no more partial results than it has inputs. |

The check of versions is as it was: each dependent sub-shuffle looks at all earlier inputs, after its own reads and before its commit ([journal 093](093-dependent-stages.md)). Two cheaper forms were rejected on paper.
Looking while the reads go on would miss a recent file that changes in between without a new change time. Looking only at the earlier sub-shuffles that share a chunk saves little, since half a year touches half of the months.

## Windows by sorting networks

The window of a day is five sets of 30 values, and the next day has four of the same. So each set is reduced once to its 16 greatest keys, by bitonic networks on 128 cells at once, and a day merges five such lists.
That is about 800 `min` and `max` for each vector of cells, where insertion took 5,400. It serves any quantile within 128 ranks of an end. The bits are the same.

The first version used plain loops over rows. The compiler left the merge scalar, for fear that two rows overlap. Loading both vectors before storing either is meant to prevent that, and has no measurement of its own.

## Measurements

A quarter of the benchmark's grid, on a quiet VM of 8 cores. Each figure is the second of two runs, in seconds. The middle column had tracing on.

| Job | 56d4b712 | Networks, fold, heartbeat | Rows in their blocks, 24 sub-shuffles |
|---|---|---|---|
| Monthly mean | 0.86 | 0.74 | |
| Anomalies | 8.25 | 7.25 | 5.01 |
| Percentile | 4.68 | 3.21 | 2.12 |
| TX90p | 2.04 | 1.64 | 1.08 |

The whole grid, on 32 quiet cores of an AMD EPYC, at 83977fc0, with Dask 2026.11.0, xarray 2026.9.0, flox 0.11.2, xclim 1.0.1 and CDO 2.1.1. Each of the peers' settings ran once.

| Job | Gridshift, s | Dask, by days to a task |
|---|---|---|
| Monthly mean | 1.38, 1.31, 1.30 | 183: 9.21 s, 26.3 GB; 366: 8.66 s, 35.1 GB |
| Anomalies | 8.77, 8.57, 8.73 | 92: 16.05 s, 28.6 GB; 183: 14.13 s, 39.5 GB |
| Percentile | 4.76, 4.57, 4.71 | 122, and blocks of 288 cells: 39.97 s, 28.5 GB; of 1,728 cells: 35.52 s, 46.3 GB |
| TX90p | 2.14, 2.08, 2.04 | 366: 11.28 s, 34.8 GB; 731: 11.15 s, 37.1 GB |
| Weighted mean | 2.08, 1.76, 1.66 | 183: 4.21 s, 40.4 GB; 366: 5.15 s, 50.0 GB |

[speed.md](1507-measurements-of-earlier-releases.md#climatologies) has the ratios, and CDO.

## Wrong guesses

- **Dask was thought to need over 49 s for anomalies.** That holds for the grouped subtraction as a user types it. Computing the means first and subtracting them in `map_blocks` takes 14 s. So the ratio fell from
  "over 4" to 1.6, although Gridshift became faster. The typed form gave no time in this run either: after about 100 s the benchmark found a worker gone, and stopped.
- **Eight cores were thought to predict 32.** With four times the data on four times the cores, every job took 1.7 to 2.2 times as long. Memory bandwidth, shared cores and glibc's two arenas are suspects. No timeline of a quiet 32-core run was taken.
- **Running more than two sub-shuffles on a node** was not needed on 8 cores, which two keep busy. It was not tried on 32.

## What is left

- One read of this input takes 1.3 s. Ten times xclim's speed for TX90p would be 1.1 s, so that aim needs faster decoding.
- For anomalies, a fifth of the VM's processor time was waking threads, and compressing the result took as long as both decodings. A tile that is one input chunk still goes through a block and an owner.
- Where thresholds by day of the year are too large to hold and the input is daily maps, the comparison is a join, which sends the thresholds once for each year. `climate.tx90p` of the daily quarter grid took 17.8 s on
  the VM, of which the percentile was 2.2 s.
- Anomalies from a *stored* climatology still have a sub-shuffle for every few time steps (journal 133).
