# 940: Why a stored quantile of float32 sums cannot always compare as in xarray

Subsystem: Reductions, expressions and climate indices

Status: superseded by [1182](1182-float32-sums-against-a-stored-threshold.md)

**How it showed.** It is the case that [journal 701](bugs/701-a-quantile-that-was-computed-first.md) left open: a quantile that was computed first, within half a float32 step of a sum that ties with no other.

**Why no comparison can mend it.** The sums 1 and 1 + 2^-23 have the first quartile 1 + 2^-25. So have two sums of 1 + 2^-25 each. The two results are identical, with their attributes and counts.
In xarray the first stays above 1, and the second is 1. So `1 >= q` must be false for one and true for the other. Something else has to give:

| What gives | Why not |
|---|---|
| The quantile is that of the rounded sums. | It is no longer exact, for everybody who takes a quantile of daily means. |
| The result also holds that second quantile. | Every such job does its last stage twice, and gets a variable or a coordinate that xarray's lacks. |
| The comparison computes the quantile again. | One year against a threshold of thirty reads all thirty. The source may be gone. |
| The comparison looks at its own sums, and ties only if some that round alike lie on both sides of the quantile. | See below. It also takes a second pass, and a day's answer depends on which other days were selected. |

The last was tried in NumPy, on 150 series of 5,479 two-day sums, with eight levels and both `>` and `>=`. These are the counts that differ from xarray's:

| Values | The quantile is of | With all bits | Rounded, as now | By its own sums |
|---|---|---|---|---|
| Rain in tenths | The same years | 70% | 1.8% | none |
| Rain in tenths | Other years | 64% | 1.3% | 3.4% |
| Temperatures with all digits | The same years | 0.5% | 0.3% | none |
| Temperatures with all digits | Other years | 0.3% | 0.3% | 0.3% |

It is right where one job would be right too, and worse where a threshold has to be stored. So the rule stays, and with it the known issue.

**What was mended.** `sums > q.where(land)` and `q.assign_attrs(...)` had lost the rule, both for a stored `q` and within one job. Python followed only selections to the quantile. It now also follows maps that pass values on.

**The tests.** `test_a_computed_quantile_does_not_tell_whether_its_sums_tied`, and new cases of `test_sums_that_are_equal_in_float32_tie_with_their_quantile` and of the test for a stored one.
