# 2365: Alignment dropped dates that `coarsen` had rounded

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, as the lead X2.

**How it showed.** Beside xarray's own coarsened array, four of five steps were lost.

**Cause.** Mean dates are rounded to a microsecond, and xarray's are not. They have its rounding errors, so they cannot be matched exactly.

**Fix.** Alignment and `reindex` refuse dates that miss each other by under a microsecond, and say how to match them.

**Test.** `test_coarsened_dates_that_are_rounded_do_not_lose_steps` in `tests/api/test_label_types.py`.
