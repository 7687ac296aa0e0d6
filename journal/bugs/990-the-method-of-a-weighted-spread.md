# 990: A weighted standard deviation had the `cell_methods` of a mean

Subsystem: Reductions, expressions and climate indices

**How it showed.** A weighted standard deviation of `tas` was stored as `air_temperature` in K, with the `cell_methods` `lat: mean (comment: weighted)`.

**Cause.** Its last reduction is a weighted mean of squares, and named itself.

**Fix.** A weighted variance and its root state their own method, and all their dimensions.

**Cost.** None.

**Test.** `test_a_weighted_spread_is_not_described_as_a_mean`.
