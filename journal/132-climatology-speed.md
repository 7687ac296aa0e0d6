# 132: The first timings of climatologies, beside Dask and CDO

Subsystem: The shuffle, and its speed

Kind: measurement

[speed.md](1507-measurements-of-earlier-releases.md#climatologies) has the latest table. The first run of `bench/speed/climatology.py`, at ff75098e on 32 cores, gave medians of 1.95 s for the monthly mean,
15.7 s for anomalies, 33.7 s for the percentile and 7.4 s for TX90p.

## What went wrong

**The time limits were guessed.** The benchmark had been tried only on two small years. Each job got 85 to 140 s for its reference answer, three or six runs
of Gridshift, CDO and Dask together. All four were cut off before Dask had an answer, and the anomalies before CDO ran. The limits include too much else to serve as
lower bounds for Dask. Give each job ten minutes.

**The windowed percentile was expected to take 4 s, and took 34.** It selects among 150 values 162 million times, so that is about 6 microseconds of one core for each, if all
cores were busy. That was not recorded. xclim's `percentile_doy` takes 0.72 ms for a cell of 30 years on blocks of 288 cells in memory, which is 2 microseconds for each
day, and would be 10 s for this grid. (That is one core's processor time on a busy machine. Blocks of 144 and 864 cells took 0.82 and 0.81 ms.)

A profile of a lightly optimised build has 91% of the time in finishing tiles. A third of all is quickselect, and most of the rest is the counting, copying and transposing
by which the ordinary exchange brings a value into its column. Each value goes through all that five times. The strips that keep a group's windows in the cache were added
by reasoning, and never compared with their absence.

## What to try

- Transpose a tile once, and sort each day's 30 values once. A window's upper quantile is then a merge of the tops of five sorted lists, about 16 steps.
- Look at how many cores the anomalies use. They take seven times as long as one read of their input, and need only two reads and a write.
- TX90p's daily maxima are taken at the owners or as partial aggregates. The reader's fold (journal 098) applies only if a further aggregate follows in the same stage.

## Beside Dask

At 671b39a2, on two quiet machines of 32 cores, A and B, with Dask 2026.11.0, xarray 2026.9.0, flox 0.11.2 and xclim 1.0.1. The NetCDF input and CDO were left out.
Each of Dask's settings ran once on a machine, after Gridshift. Every finished result was checked on a corner of the grid.

| Job | Machine | Gridshift, s | Dask, by days to a task |
|---|---|---|---|
| Monthly mean | A | 1.58, 1.56, 1.66 | 8: 39.8 s, 16.1 GB; 31: 13.3 s, 17.3 GB |
| | B | 1.69, 1.59 | 31: 12.44 s, 17.2 GB; 92: 9.38 s, 20.6 GB; 183: 7.42 s, 24.8 GB; 366: 7.90 s, 34.4 GB |
| Anomalies | A | 12.11, 12.12 | 31: stopped after 188 s |
| | B | 12.16 | 366: stopped after 49 s |
| Percentile | A | 19.10, 18.71 | 31: 36.43 s, 27.1 GB |
| | B | 19.66 | 122: 36.99 s, 28.0 GB |
| TX90p | A | 6.13, 5.88, 5.42 | 31: 16.41 s, 19.0 GB |
| | B | 6.21 | 92: 12.05 s, 21.1 GB; 366: 9.75 s, 32.5 GB |

**Tasks of 8 and 31 days, the benchmark's first defaults, are too small for Dask.** They would have given 8.4 times for the mean and 2.8 for TX90p, where larger tasks give 4.5 and 1.6.
For anomalies Dask warned of a large graph (73 MiB with 31 days), and kept few cores busy. Another way to write that job may be much faster, and none was tried.
