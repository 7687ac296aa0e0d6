# 267: Missing integers with units of hours or days were not masked

Subsystem: Reductions, expressions and climate indices

**How it showed** (c17). `idxmax("lead")` read as -9223372036854775808 in a masked cell.

**The cause.** xarray does not mask integers whose units are `hours` or `days`, unless they are packed. Only Python knew, and only where it gave the
units itself.

**The fix.** The engine gives every such array a `scale_factor` of 1, where it writes the `_FillValue`. Python's rule is gone.

**The cost.** Integers that are given such units and cannot be missing now stay integers, as in xarray.

**The test.** `test_a_missing_integer_with_the_units_of_a_duration_is_nan`.
