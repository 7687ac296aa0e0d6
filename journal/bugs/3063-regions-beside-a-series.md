# 3063: `--regions` refused a file that also has a time series

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of regridding, l01. It was never released.

**How it showed.** With bounds, and a variable such as `co2(time)`, `--regions` and `--regrid-weights` said that the labels of `lat` had changed.

**Cause.** The pin of the grid's coordinates was demanded of every variable of the scan.

**Fix.** It is checked for those that have the coordinate, and one must.

**Test.** `test_a_series_beside_a_grid_with_bounds_is_kept`.
