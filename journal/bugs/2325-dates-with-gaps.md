# 2325: Appending dates with gaps raised a bare `ValueError`

Subsystem: Updates and edits

**Found by** independent testing, as the lead X23.

**How it showed.** An `idxmax` in a calendar without leap years could not be appended.

**The cause.** xarray cannot decode the number that marks a missing date of cftime.

**The fix.** The coding decodes such dates itself.

**The test.** `test_dates_of_another_calendar_may_have_gaps` in `tests/api/test_edit_meaning.py`.
