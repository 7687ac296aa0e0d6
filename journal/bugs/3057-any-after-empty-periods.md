# 3057: `any` was float32 after empty periods

Subsystem: Reductions, expressions and climate indices

**Found by** the random program of seed 310251 ([2667](2667-eleven-thousand-wider-programs.md)).

**How it showed.** `dot` of two such arrays counted, where xarray's gives a boolean.

**Cause.** A comparison was known to have no missing value, but a cast to booleans and the logical functions were not. They inherited the mask of the empty periods.

**Fix.** They are known too.

**Test.** `test_any_of_periods_of_which_some_are_empty_is_boolean`.
