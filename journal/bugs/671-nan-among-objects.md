# 671: Differences from xarray that come from NaN in object arrays

Subsystem: Reductions, expressions and climate indices

[Journal 944](../944-what-the-random-programs-avoided.md) took four differences for accidents of xarray. A second reading agrees. In each, `shift` or a window has turned booleans into Python's objects, and the same numbers as floats give Gridshift's answer in xarray too.

| Seeds | With objects | With floats, and here |
|---|---|---|
| 30113, 30225 | `clip` makes the bound of NaN. So does `np.maximum(x, 3)`, but not `np.maximum(3, x)`. | NaN |
| 30235 | `var(ddof=1)` of a window of one value is 0. | NaN |
| 30078 | The maximum of nothing but NaN is xarray's internal `AlwaysLessThan`. | NaN |

The random programs are now judged by the floats' answer, in these steps on such objects alone.

A seed also drew other programs in each process, since the order of a Dataset's dimensions follows Python's hashes. That order is now fixed.

Seed 30075 shows that a stored count of no time steps is 0. The reference of 0.5.0 said so.

These stay refused, as in 0.5.0, and each message says why: `idxmax` along assigned or shifted dates, durations as new labels, `Dataset.reduce` along a dimension of which one variable had a label selected, and grouped arithmetic with an operand that has no labels.
