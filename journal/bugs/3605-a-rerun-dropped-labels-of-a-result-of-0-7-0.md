# 3605: A rerun of a result of 0.7.0 dropped years and stations

Subsystem: Sources that change, resuming and upgrades

**Found by** independent testing of upgrades, r12.

**How it showed.** The source had rolled on, and the same plain command, or `--update`, replaced the result without the labels that were gone: auxiliary dates, stations' names, a scalar date, and one of 200 stations in a result with a group for each year.

**Cause.** 0.7.0 recorded only the number of most labels, so its results are compared by their own. That comparison read only indexes, and gave up on a result of groups.

**Fix.** It also reads each coordinate of the result that identifies elements of a source, by the same rule as the record of 0.8.0. Of a result of groups it reads the first that the update would write too.

**Test.** `test_a_first_update_drops_no_label_that_the_source_has_lost`, on results of 0.7.0.
