# 2364: Equal lead times in other units were refused

Subsystem: Selections, labels and coordinates

**Found by** independent testing with real work, h08.

**How it showed.** 0, 24 and 48 hours did not match 0, 1 and 2 days.

**Cause.** The engine took durations in other units for different.

**Fix.** It compares them in nanoseconds. It costs nothing.

**Test.** `test_equal_lead_times_match_in_any_units` in `tests/api/test_label_types.py`.
