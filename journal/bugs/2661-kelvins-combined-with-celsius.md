# 2661: `combine_first` and `merge` joined K with degC

Subsystem: The Python client and the command line

**Found by** the list of known bugs, X9.

**How it showed.** The result had both, under the units of the first.

**Cause.** Only `concat` compared units.

**Fix.** They refuse units that differ by more than their spelling.
At first `m/s` was refused beside `m s**-1` (independent testing, z04). Products are now compared factor by factor, each in the engine's spelling. The engine's own comparison of products, `are_same`, has no command, so Python splits them itself.

**Test.** `test_values_in_different_units_are_not_combined`. Also `test_two_spellings_of_a_quotient_are_combined`.
