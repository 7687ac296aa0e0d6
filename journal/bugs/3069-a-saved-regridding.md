# 3069: A saved `--regrid` ran on another grid

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l12.

**How it showed.** On an archive whose latitudes are no index and run the other way, or that has other bounds, the plan applied the old weights.

**Cause.** The command's path without xarray pinned only the dimensions' labels.

**Fix.** It shares `Variable.pinned` with Python's methods, and so pins the latitudes and longitudes with their bounds.

**Test.** `test_a_saved_regridding_is_refused_for_other_latitudes_or_bounds`.
