# 670: How often counts of monthly sums above their quantile differ from xarray's

Subsystem: Reductions, expressions and climate indices

**How it showed.** A count of float32 monthly sums above their quantile was once off by one.

**The search.** Six years of days in 1,500 cells, with seven levels and both `>` and `>=`, give 21,000 counts for each kind of values. *Exact* is xarray on sums that were rounded to float32 once. These counts differ:

| Values | One job from exact | One job from xarray | xarray from itself, with time last in memory | A stored quantile from exact |
|---|---|---|---|---|
| Rain in tenths | none | 1,418 | 1,184 | 218 |
| Rain with all digits | none | none | none | none |
| Temperatures in tenths | none | 926 | 703 | 7 |

**The cause.** NumPy rounds at each of a month's additions, so it splits sums that tie, and which ones depends on the layout in memory. That is its own rounding error, which the reference names. One job is right.

**A second attempt at the stored quantile.** [Journal 940](../940-no-rule-for-a-computed-quantile.md) shows that no comparison can give the right answer. So a refusal was tried, in NumPy, on 1,800 series of two-day sums:

| A job fails if in some cell | Rain in tenths: wrong in 21 | Temperatures in tenths: wrong in 38 |
|---|---|---|
| A sum rounds as the quantile does, and that is no float32 | 120 are refused | 862 |
| The same, and no sum equals the quantile in all bits | 104 | 75 |

Both catch every wrong series. But they refuse one to twenty right ones for each, can tell only once the sums are read, and one cell fails the job. So nearly every map of rain would fail halfway, over a difference that is
rarer than xarray's from itself. The rule and the known issue stay.

**The test.** `test_monthly_sums_above_their_quantile_are_counted_as_if_numpy_added_exactly`.
