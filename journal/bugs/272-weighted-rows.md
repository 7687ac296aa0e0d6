# 272: Infinities and missing weights in weighted statistics

Subsystem: Reductions, expressions and climate indices

Status: partly superseded by [1181](../1181-missing-weights-fail-the-job.md)

**How it showed** (c10, c16). A weighted mean left out a row that had both infinities. With `skipna=False`, a missing weight gave NaN.

**The cause.** Both relied on a reduction that skips NaN: the second of two sums skipped a row's NaN, and a missing weight was 0 only by being
skipped.

**The fix.** The second sum skips nothing, and rows without weight are set to 0 before it. Without `skipna`, missing weights are filled with 0.

**The cost.** None.

**The test.** `test_a_weighted_statistic_of_both_infinities_is_nan`, `test_a_missing_weight_is_zero_even_without_skipna`.
