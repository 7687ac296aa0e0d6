# 2652: Python's `regions` did not weight by area

Subsystem: The Python client and the command line

**Found by** the list of known bugs, W28.

**How it showed.** `regions(masks).mean()` and `--regions` gave different means.

**Cause.** They had different defaults.

**Fix.** `mean`, `var` and `std` weight by area, and are refused where the areas are unknown. `weights=1` gives the old numbers. A sum stays unweighted, since areas would change its units. This changes the numbers of programs that relied on the old default.
At first one row, one column and stations were refused too (independent testing, z02). An axis of one label now needs no width, and stations count alike. A list of cells stays refused if it has bounds, or more than two cells for each latitude or longitude. A mesh without bounds cannot be told from stations, and counts alike as in 0.7.0.

**Test.** `test_python_and_the_command_have_one_default_for_weights` and the two after it. Also `test_one_row_one_column_and_stations_need_no_weights`.
