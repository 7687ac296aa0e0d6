# 3487: WRF with assigned times was refused as changed

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python API, q02.

**How it showed.** After `assign_coords(Time=wrf.XTIME.values)`, `sel` or `resample` was refused: "the labels of Time have changed".

**Cause.** Since a step needed dates along `Time`, the source was opened with `XTIME` as its labels ([1640](../1640-the-time-axis-is-found-by-its-units.md)). The assignment had pinned it without any.

**Fix.** A dimension that the request labels before it first selects or groups by it is opened as xarray sees it.

**Test.** `test_assigned_times_take_the_place_of_auxiliary_ones`.

**What stays (s63).** Without an assignment, any other step that pins `Time` has the same conflict. `test_auxiliary_times_are_resampled_after_a_shift` is expected to fail.
