# 3072: `idxmax` gave dates in another operand's units

Subsystem: Reductions, expressions and climate indices

**Found by** the random program of seed 620008 ([3050](3050-the-random-programs-avoid-less.md)). The rule that caused it is not in 0.7.0.

**How it showed.** `(a + b).idxmax("time")` was decades off if only `b` had bounds of time, and the two counted time from different dates. An operand that alignment had padded has neither its source's bounds nor its units.

**Cause.** The result's coordinate came from the operand with bounds, and the numbers of its axis from the first. `idxmax` stores those numbers with that coordinate's units.

**Fix.** The axis comes from the same operand as the coordinate.

**Test.** `test_the_date_of_an_extreme_is_right_if_only_a_later_operand_has_bounds`. It also showed that `.values` of a single date raised a `ValueError`, which is fixed.
