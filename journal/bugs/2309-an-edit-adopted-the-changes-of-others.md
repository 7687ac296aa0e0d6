# 2309: An edit adopted what another program had changed

Subsystem: Updates and edits

**Found by** independent testing of stored results, c22.

**How it showed.** xarray appended to a result, and Gridshift rewrote an older region. `delete` then removed the metadata of xarray's steps.

**The cause.** The new revision recorded every document and coordinate as it found it.

**The fix.** All of them are compared with the base first. If one is another program's, the store is handed over ([1922](../1922-a-result-that-xarray-has-changed.md)), unless that would hide a lost chunk.

**The test.** `test_an_edit_elsewhere_does_not_adopt_what_xarray_has_appended` and the next in `tests/api/test_edits_of_damaged_results.py`.
