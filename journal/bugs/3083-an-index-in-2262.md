# 3083: A climate index of nanosecond dates in 2262 failed in pandas

Subsystem: Reductions, expressions and climate indices

**Found by** the random programs, seed 620010.

**How it showed.** A yearly index ended in `OutOfBoundsDatetime`.

**Cause.** To count the days of each period, pandas needs the period's end. Nanoseconds end in April 2262.

**Fix.** The days are counted in microseconds. If a period's own label does not fit, as with `freq="YE"`, the refusal says how to change the resolution.

**Test.** `test_an_index_takes_the_last_dates_in_nanoseconds`.
