# 1522: Rolling variances and quantiles, windows along several dimensions, and gaps

Subsystem: Reductions, expressions and climate indices

## The problem

[Journal 1061](1061-tile-footprints-and-rolling-with-a-halo.md) gave tiles a halo, for the sum, the mean and the extremes along one dimension. Its rule is that a function must give the same bits wherever a tile begins.

## The variance

| Option | Against it |
|---|---|
| Welford's update with removal, as pandas and Bottleneck have it | A value that has left the window leaves its rounding error behind, so the bits depend on the tile. |
| Two passes over each window | The time grows with the window: 8,760 operations an element for a year of hours. |
| The superaccumulators of `var` | Each result then takes several allocations of big integers. |
| **Integers in the unit of the series** | Chosen. |

Every value of a series is a whole multiple of one power of two. If the multiples and their sums fit in 127 bits, the squares fit in 256, and `n Σx² - (Σx)²` is exact without an allocation.
That holds for `float64` values within about 20 orders of magnitude. Other series take the same code with big integers. The result is made of the numerator's leading 64 bits, which do not depend on the unit.
A property test compares the bits of both, and another test the results with Python's exact `statistics.pvariance`, on values from 1e-60 to 1e60.

Quantiles keep the window sorted in a vector. I did not try two heaps or a skip list, which would win for windows of tens of thousands.

## Several dimensions

Rolling along one dimension after the other gives sums and extremes, but rounds twice, turns opposite infinities into a skipped NaN, and gives no median.
So a series has further axes, each with a halo. The window moves along its longest axis, and at each step a whole cross-section enters and one leaves. All reductions then work unchanged, at a cost per element of the cross-section's size.

## Gaps and running sums of groups

- xarray's `limit` of `interpolate_na` gives no halo: the first values of a gap depend on its far end. `max_gap` does, if the steps are even. Otherwise a tile holds whole series, and the plan has the steps as runs.
  Composing it of four `ffill` and `bfill` would have needed no kernel, but stores the series four times.
- A grouped `cumsum` has each element's group in the plan, as runs, and one sum for each group. It holds whole series, though periods could each be a tile.
- `first` and `last` are the accumulator of `idxmax` with another rule for the better element.

## Measurements

Seconds for `compute` on 744 maps of 180 x 360, on 8 cores, with one run each. The peer is xarray on Dask's threads, with flox and Bottleneck.

| | Gridshift | Peer |
|---|---|---|
| `rolling(time=31).std()` | 1.2 to 2.0 | 9.4 |
| `rolling(time=31).median()` | 1.4 | 33 |
| `rolling(lat=3, lon=3).mean()` | 1.2 | 1.9 |
| `interpolate_na("time")` | 1.2 | not finished |
| `resample(time="D").last()` | 0.22 | 11 |
| `groupby("time.month").cumsum()` | 1.8 | 2.4 |
| `argmax("time")` | 0.25 | 0.88 |

The peer's first calls may include compiling by Numba. Handing over a result of 386 MB alone takes 0.46 s. The window of two dimensions and the grouped sum fall short of twice the peer's speed.

## Where xarray is not followed

If every period has one step, xarray's `first` returns the input with its old labels. Gridshift labels the periods, as for any other reduction.
