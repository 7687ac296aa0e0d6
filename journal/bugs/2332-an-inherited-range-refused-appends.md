# 2332: Sound appends were refused for a valid range that xarray had left

Subsystem: Updates and edits

**Found by** independent testing of these fixes, q05.

**How it showed.** xarray's store of monthly sums had the daily `valid_range`, and took no more sums.

**The cause.** [2320](2320-flags-were-stored-as-data.md) applied the store's range to the new values alone.

**The fix.** The range counts only if the store's last million values keep to it.

**The test.** `test_a_range_that_the_values_of_the_store_ignore_is_no_obstacle` in `tests/api/test_edit_meaning.py`.
