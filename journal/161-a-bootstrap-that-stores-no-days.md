# 161: A faster bootstrap of TX90p that stores no daily values

Subsystem: Reductions, expressions and climate indices

Status: partly superseded by [1061](1061-tile-footprints-and-rolling-with-a-halo.md)

## The problem

Bootstrapped TX90p did not end in 120 s ([journal 138](138-the-bootstrap.md)). On 13,824 cells it took 227 s of user time and 100 s of system time, on a busy machine. There were three causes.

| Cause | Change, in cefac95d |
|---|---|
| The kernel allocated several lists for each doubtful day, sorted all 150 values of each window, and sorted the added values of each replicate. | Lists are reused. Only the ranks that a replicate can reach are sorted. Added values outside the year's bounds are only counted. |
| Each day's share was stored as `float64`, twice the input's size, only to be summed by year. | An aggregate by periods of a series is now a tile operation. That serves `rolling`, `cumsum` and `ffill` too. |
| The shares and the plain comparison were joined for *every* day, though each day needs only one of them. | The days inside and outside the base period are summed apart, and only their periods are combined. |

The join also repeated a weight for each day over whole maps, so the plan asked for a node of 4.6 GB on a grid of 256 x 864. Such an operand is now repeated in the shortest chunks of any input, which needs 0.3 GB.

## Options

| Option | Against it |
|---|---|
| Compare the outside days in the kernel too, so that one stage does all | The kernel would need the calendar of every year, and a second copy of each convention's thresholds. The percentile's stage is under a tenth of the time. |
| Sum the days before, inside and after the base period apart | A plan of all 27 indices then had 260 operators, and may have 256. |
| Compute all 29 replicates in the lanes of a vector | It needs a second path for missing values, and the aim is met without it. |
| Take quantiles of a series on its tiles too | Tried. They need one more copy of the tile. In seed 46 of `--draw=formulas` the least node then held one shard at a time, made 18 passes, and missed the time limit. They keep a stage of their own. |

Chunks that the user asks for along time also take a further stage, since tiles of series are whole in time.

## The result

The kernel takes about 2.7 ms for a cell of 29 years. At 83977fc0, on 32 cores, 442,368 cells took 75.2, 71.2 and 69.9 s, in 22 GB of a budget of 24 GiB.
xclim was given 16 cells on each core, in memory and without Dask. Without its cost for a call, that scales to 12,335 s, or 173 times as long. Its counts for those 512 cells equal Gridshift's to 4e-15 days.

A period that lies across an end of the base period is now the sum of two sums, and may differ from the earlier result in its last bit. In a comparison of the two versions on 33 years with gaps, all others were equal.

The stage is still one sub-shuffle, which needs memory or scratch for all of the base period, or several passes.
