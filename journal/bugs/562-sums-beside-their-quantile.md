# 562: Equal float32 sums did not tie with their quantile

Subsystem: Reductions, expressions and climate indices

Status: partly superseded by [701](701-a-quantile-that-was-computed-first.md)

**How it showed.** Of rain in tenths of a millimetre, 40 two-day sums exceeded their 90th percentile, and 27 did in xarray and in 0.5.0.

**The cause.** Since [journal 262](../262-one-precision-for-each-value.md), the quantile was that of the exact sums. Sums that are equal in float32 differ in further bits, and the quantile fell among them.

**The fix.** Where sums, means or series are compared directly with a quantile of such, Python rounds both to NumPy's type first. A quantile that was computed first has only its bits, and still splits such ties, as in 0.5.0. Rounding what every quantile reads would mend that, but quantiles would no longer be exact. [Journal 701](701-a-quantile-that-was-computed-first.md) takes that case up.

**The cost.** A quantile that is both compared and stored is computed twice.

**The test.** `test_sums_that_are_equal_in_float32_tie_with_their_quantile`.
