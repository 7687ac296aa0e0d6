# 2326: Edits across 1678 or 2262 were refused

Subsystem: Updates and edits

**Found by** independent testing, as the lead X31.

**How it showed.** "time has another type or calendar than in the store".

**The cause.** xarray gives one side as NumPy's dates, and the other as cftime's.

**The fix.** Both are compared as cftime's.

**The test.** `test_appends_cross_the_ends_of_numpys_dates` in `tests/api/test_edit_meaning.py`.
