# 2322: No append worked on xarray's store of a rotated grid

Subsystem: Updates and edits

**Found by** independent testing with real files, h06.

**How it showed.** "rotated_pole has other values than in the store".

**The cause.** Gridshift reads `char` as text, and xarray as bytes.

**The fix.** Both are compared as text, and new text is stored as the store's bytes.

**The test.** `test_text_of_netcdf_equals_the_bytes_that_xarray_has_stored` in `tests/api/test_edit_meaning.py`.
