# 2320: Values outside a valid range were stored as data

Subsystem: Updates and edits

**Found by** independent testing of stored results, c04.

**How it showed.** With `valid_range="apply"`, -9999 went into a store that has no range.

**The cause.** A plain copy keeps its numbers, and the attribute that marks them was dropped.

**The fix.** Where the store has another range or none, the engine decodes the values, as the source's `valid_range=` says. A value that the store's own range would mask is refused.

**The test.** `test_flagged_values_do_not_become_data` in `tests/api/test_edit_meaning.py`.
