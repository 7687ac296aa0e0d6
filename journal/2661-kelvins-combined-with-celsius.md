# 2661: `combine_first` and `merge` joined K with degC

**Found by** the list of known bugs, X9.

**How it showed.** The result had both, under the units of the first.

**Cause.** Only `concat` compared units.

**Fix.** They refuse units that differ by more than their spelling.

**Test.** `test_values_in_different_units_are_not_combined`.
