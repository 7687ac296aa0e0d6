# 893: `isel(time=0)` kept its dimension beside a static variable

Subsystem: The Python client and the command line

**How it showed.** What `ds.isel(time=0).to_zarr(...)` returned had a dimension `time` of one step, and its arrays had no date, if a variable lacked `time`. Since [722](722-dropped-coordinates-and-scalars.md) a mere `crs` was enough. And a `quantile` that a function had dropped stayed away after the next quantile.

**Cause.** That variable's part kept the stored labels, which won over the others' scalar.

**Fix.** A part drops a dimension that another variable has selected, and that it does not have. A quantile brings its coordinate back.

**Cost.** None.

**Test.** `test_a_selected_step_stays_a_scalar_beside_a_variable_without_time` and `test_a_dropped_quantile_comes_back_with_the_next`.
