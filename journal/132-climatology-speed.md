# 132. The first times of climatologies

[speed.md](../docs/speed.md#climatologies) has the table, from one run of `bench/speed/climatology.py` at ff75098e on 32 cores.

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
