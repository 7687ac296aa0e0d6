# 489: A NumPy number as a threshold changed the precision of a comparison

Subsystem: Reductions, expressions and climate indices

**How it showed.** `rnnmm(pr, np.int64(10))` left out the days of exactly 10 mm (d15).

**Cause.** The converted threshold was a `numpy.float64`, which makes float32 data compare in double precision.

**Fix.** A scalar threshold becomes Python's `float`, as in xclim.

**Test.** `test_a_day_equals_its_threshold_whatever_the_type_of_that`.
