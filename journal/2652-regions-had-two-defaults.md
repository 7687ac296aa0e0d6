# 2652: Python's `regions` did not weight by area

**Found by** the list of known bugs, W28.

**How it showed.** `regions(masks).mean()` and `--regions` gave different means.

**Cause.** They had different defaults.

**Fix.** `mean`, `var` and `std` weight by area, and are refused where the areas are unknown. `weights=1` gives the old numbers. A sum stays unweighted, since areas would change its units. This changes the numbers of programs that relied on the old default.

**Test.** `test_python_and_the_command_have_one_default_for_weights` and the two after it.
