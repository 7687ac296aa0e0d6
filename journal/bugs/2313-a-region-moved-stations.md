# 2313: A region moved the stations of another variable

Subsystem: Updates and edits

**Found by** independent testing of stored results, c23.

**How it showed.** A region over all times replaced `lat(station)`, under a variable that it did not write.

**The cause.** Any auxiliary coordinate that lay within the region was rewritten.

**The fix.** See [2311](2311-equal-written-or-refused.md). A revision of ERA5's `expver` now needs all variables of the store in one call.

**The test.** `test_a_region_moves_no_station_of_another_variable` in `tests/api/test_edit_meaning.py`.
