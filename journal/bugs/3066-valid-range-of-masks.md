# 3066: Masks and weights of regions ignored their valid range

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l09.

**How it showed.** A cropland share of 255, which marks water, counted as a weight.

**Cause.** They were read as a plain copy, which keeps every value, and without `--valid-range`.

**Fix.** A lazy operand that has a range is read through an expression, which checks or applies it. The command passes its option on.

**Test.** `test_weights_of_regions_keep_to_their_valid_range`.
