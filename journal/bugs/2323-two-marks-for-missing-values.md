# 2323: A store with two marks for missing values took no computed value

Subsystem: Updates and edits

**Found by** independent testing with real files, h07.

**How it showed.** "the store cannot hold v=286.4", for any value.

**The cause.** xarray refuses to encode with a `missing_value` that is not the `_FillValue`.

**The fix.** One mark is written, and all are read for the check.

**The test.** `test_a_store_with_two_marks_for_missing_values_takes_computed_ones` in `tests/api/test_edit_meaning.py`.
