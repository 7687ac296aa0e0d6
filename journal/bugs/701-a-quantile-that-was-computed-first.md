# 701: Comparing float32 sums with their quantile that was computed first

Subsystem: Reductions, expressions and climate indices

Status: superseded by [1182](../1182-float32-sums-against-a-stored-threshold.md)

**How it showed.** `sums >= sums.quantile(0.9, "time").compute()` counted other days than xarray, for two-day sums of rain in tenths of a millimetre.

**The cause.** Sums that are equal in float32 differ in further bits here, and their exact quantile falls among them ([journal 562](562-sums-beside-their-quantile.md)).

**What was tried,** in NumPy, on 20,000 series of 400 sums, with eight levels and both `>` and `>=`:

| Rule | Cells with another count than xarray's | Why not |
|---|---|---|
| Compare all bits | 24% | |
| Every quantile reads rounded sums | 0.8% | Quantiles are no longer exact, and a stored sum exceeds its own stored greatest quantile. |
| Round both, whatever the float64 operand is | 1.1% | `sums > xr.DataArray([0.6])` is right today, and would lose its ties. |
| **Round both if the operand is a quantile** | 1.1% | Chosen. |

**The fix.** Where a sum, a mean or a series of float32 is compared with a stored or computed array whose `cell_methods` name a quantile, or a median
or an extreme of sums, Python rounds that array to float32. The engine then rounds the sum too.

**What stays open.** A quantile a fifth of a last place above the float32 `a` may come from two sums that both round to `a`, or from one that rounds to
`a` and one that rounds to its neighbour. xarray's quantile is `a` in the first case and above it in the second. So no rule on an exact quantile's bits can
give xarray's count in both, and the second case, which was right, is now wrong. For such rain it is twenty times rarer ([journal 840](840-whose-quantile-is-rounded.md) has other data). With 24 terms in a sum, NumPy's own
counts differ between two layouts in memory in half the cells.

**The cost.** A comparison of sums with a stored variable reads the source's metadata when it is written.

**The tests.** `test_sums_that_are_equal_in_float32_tie_with_their_computed_quantile`, `test_only_a_statistic_of_an_earlier_job_is_rounded_to_meet_sums`,
and the expected failure `test_a_computed_quantile_lies_between_two_sums_that_are_neighbours_in_float32`.
