# 487: Climate indices accepted base periods that were too short or had gaps

Subsystem: Reductions, expressions and climate indices

**How it showed.** `r95ptot(pr, ["2001-01-01", "2002-12-31"])` took the percentile of two days (d22). `tx90p` filled in the gaps of a base that was given as a mask, and shifted its thresholds by a day if the base lacked a day number.

**Cause.** Only the percentiles by day checked the base's length, and they went by positions.

**Fix.** One function finds the base's days for all indices, and refuses less than a year. Percentiles by day also refuse gaps, and a missing day number.

**Test.** `test_a_base_period_that_is_not_one_is_refused`.
