# 982: Days that equal their percentile: `tx90p` beside xclim

Subsystem: Reductions, expressions and climate indices

**How it showed.** `tx90p` with a base period of 18 months differed from xclim's by up to three days a year.

**Cause.** The 90th percentile of five values is their maximum, so days of the base period equal their threshold. xclim stretches 365 thresholds over 366 days with SciPy's interpolation,
which between two equal numbers may give the float below them. Gridshift's gives that number.

Three base periods in two types had 1,466 such ties. xclim counted 40 as warm days. Without those, all 192 counts were equal.

**Fix.** None: by the definition, such a day does not exceed its percentile. The page on indices names the difference.

**Test.** `test_a_day_that_equals_its_stretched_percentile_does_not_exceed_it`.
