# 941: A coordinate on which operands disagree was kept

Subsystem: Selections, labels and coordinates

**How it showed.** `x - x.isel(lon=0)` kept the cells' area of `x`. Beside an xarray object at 850 hPa, `x` at 500 hPa gave a result at 500 hPa. xarray drops both.

**The cause.** The engine copies the coordinates of the job's own source. An xarray operand is sent without its own, and nothing compared a coordinate with one of its elements.

**The fix.** An elementwise function compares its operands' coordinates as xarray does, after broadcasting, and the result loses those that differ, as it loses those that a user's function drops.

**The cost.** To learn a lazy operand's coordinates, Python asks the engine for its metadata. It does so only if they can differ: for two sources, an array beside one of its elements, or an xarray operand that has such coordinates.

**The test.** `test_a_coordinate_about_which_operands_disagree_is_dropped`.
