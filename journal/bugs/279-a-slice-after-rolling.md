# 279: A slice after `rolling` read the whole archive

Subsystem: Plans and the planner

Status: superseded by [700](../700-parts-of-a-result.md)

**How it showed** (a24). `t2m.rolling(time=5).mean().sel(time="2019")` read all 45 years.

**The cause.** A selection along a series was never pushed down, since a running sum depends on all that comes before.

**The fix.** For a rolling window, the series is narrowed to the slice and a window's length on each side. Its sums are exact, so no value changes.

**The cost.** Two large slices of one rolling result are now computed apart. Lists, steps and groups were not pushed down (b13, h15). [Journal 700](../700-parts-of-a-result.md) mends both.

**The test.** `test_a_slice_after_rolling_reads_only_its_windows`, `test_a_slice_after_rolling_has_the_same_values_at_its_ends`.
