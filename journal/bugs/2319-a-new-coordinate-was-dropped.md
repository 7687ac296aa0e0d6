# 2319: A new coordinate was not written

Subsystem: Updates and edits

**Found by** independent testing of stored results, c12.

**How it showed.** `assign_coords(...).to_zarr(mode="a")` succeeded without it.

**The cause.** Nothing was added unless a data variable was.

**The fix.** A coordinate that the store lacks is added, or refuses the call where it cannot be, as in xarray.

**The test.** `test_a_new_coordinate_is_added_or_refused` in `tests/api/test_edit_meaning.py`.
