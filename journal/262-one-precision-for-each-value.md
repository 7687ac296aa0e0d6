# 262: Expressions of float32 are computed in float32, as in NumPy

Subsystem: Reductions, expressions and climate indices

**How it showed** (c05, c13, d03). With float32, `c = t - 273.15` never equalled its own rolling maximum, or a maximum that had been computed first. A
rolling mean exceeded its own greatest quantile.

**The cause.** [Journal 096](096-expressions.md) computed an expression in float64 as a value, and in float32 on the way to a comparison.
Python marked what lay on that way. It missed series and functions, and could not reach what had already been computed.

**The fix.** Every elementwise step converts its operands to NumPy's type for that step, and rounds its result. A value is then the same wherever it
goes, and Python's marking is gone. Steps that only choose among their operands, such as `where` and `maximum`, round nothing.

Reductions keep their float64, since they are promised to be exact. A mean of float32 is rounded where it meets float32 or a Python number, and not
where it meets float64. So it ties with its own quantile, and with its computed copy. A user's function gets the mean as float32, and may return that
as float64: so a comparison also rounds the mean wherever the other value has no more bits than a float32.

Also rounding what each reduction reads was considered. It changes the bits of every mean of means, and `m >= m.sel(time="2003").compute()` would
still be a toss of a coin for 2003.

**The cost.** Expressions of float32 lose the digits beyond float32, as in xarray, and are stored as float32. Each step has one more loop. A reduction
that is both compared and used as a value is no longer computed twice. Two sums that differ by less than float32 can tell did not tie with each
other's quantile, until [journal 562](bugs/562-sums-beside-their-quantile.md).

**The test.** `test_float32_values_tie_with_their_own_extremes`.
