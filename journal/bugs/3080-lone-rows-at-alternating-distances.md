# 3080: Lone rows at alternating distances were filled

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of [3053](3053-a-telescoping-grid.md). It was never released.

**How it showed.** Beside rows of 2 degrees, `regrid` filled eight or more gaps of 8 and 10 degrees in turn.

**Cause.** Each step was less than 1.3 times the one before, so they passed for a smoothly stretched part.

**Fix.** Long steps that begin by both growing and shrinking by over 15% are asked about, as in [3052](3052-lone-rows-or-a-coarser-part.md), however many they are. A real grid of that kind needs `long_steps="cells"`, or bounds.

**Test.** `test_nothing_is_filled_between_lone_rows_at_alternating_distances`.
