# 2324: Durations in other units were refused

Subsystem: Updates and edits

**Found by** independent testing of stored results, c19.

**How it showed.** A step of 2 days could not be appended to steps in hours.

**The cause.** The check decoded without the attribute `dtype`, by which xarray knows a duration.

**The fix.** That attribute is part of the coding.

**The test.** `test_durations_get_the_units_of_the_store` in `tests/api/test_edit_meaning.py`.
