# 666: An infinite weight was skipped

Subsystem: Reductions, expressions and climate indices

**How it showed.** In the random program of seed 30097, a weighted sum was 0 where xarray's is NaN. Its weights were infinite where its values were missing.
Weights such as `1 / variance` are infinite in a dry cell, whose value is 0. That cell was left out too, so a weighted mean was that of the others.

**The cause.** Infinity times 0 is NaN, and the reduction skipped that product as if its value were missing. xarray fills missing values with 0, and skips nothing.

**The fix.** Unless the weights are an xarray object without infinities, a sum does as xarray does. In a mean the infinite weight stands in for its product, so the ratio is NaN.
The command line's result has a count of the valid values, which filling would falsify. There the weight stands in for a product that is NaN: a mean is NaN, and a sum is infinite.

**The cost.** Lazy weights and `--weights` take a few more operations for each element. A sum with lazy weights no longer adds first along the dimensions that they lack
([journal 137](../137-weights-and-runs.md)), so it is slower there, and its last bit may change. This was not timed.

**The tests.** `test_an_infinite_weight_counts_also_where_the_value_is_zero_or_missing`, `test_the_command_line_skips_no_infinite_weight`.
