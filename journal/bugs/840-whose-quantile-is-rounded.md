# 840: A computed quantile was rounded to float32 where no sum was involved

Subsystem: Reductions, expressions and climate indices

Status: superseded by [1182](../1182-float32-sums-against-a-stored-threshold.md)

**How it showed.** After [journal 701](701-a-quantile-that-was-computed-first.md), `t.rolling(time=3).max() >= t.quantile(0.9, "time").compute()` counted one day too many in
12 of 200 cells. No sum was involved, and it had been right. Rolling sums still split their ties with their computed median.

**The cause.** Every series counted as a sum, and every stored quantile as one of sums. A median was known only after a `sum` or `mean` in `cell_methods`,
which name no rolling window.

**The fix.** `ffill`, `bfill` and rolling extremes only pass values on. Beside the sums of an aggregate, a quantile is rounded only if its `cell_methods` say
that it is one of sums. Beside a series that adds, any quantile or median is.

**What stays open** is journal 701's case. How rare it is depends on the data. These are the cells whose count differs from xarray's, in NumPy, for 30 years of
days, eight levels, and both `>` and `>=`:

| Values | With all bits | Rounded |
|---|---|---|
| Sums of rain in tenths | 69%, by up to 141 days | 1.9% |
| Means of temperatures in tenths | 55%, by up to 18 days | 30% |
| Sums of rain with all digits | 0.04%, by one day | none |
| Means of temperatures with all digits | 0.25%, by one day | 1.1%, by one day |

The old bug was worse, so the rule stays. In the second row NumPy's own means are not the rounded exact ones. Two other ways were considered:

- **A better mark.** Whether the two sums around a quantile are equal in float32 differs from cell to cell, so no attribute can say it.
- **Storing the quantile of the rounded sums.** With rounding in the comparison, that gets both cases right. But every quantile of daily means would lose its
  exactness, and in xarray a computed mean would exceed its own computed greatest quantile. Whoever wants that has it with `astype("float32")`.

**The cost.** None.

**The tests.** `test_a_computed_quantile_of_stored_values_keeps_all_its_bits`, `test_only_a_statistic_of_an_earlier_job_is_rounded_to_meet_sums`.
