# 3014: A misplaced region overwrote other dates

Subsystem: Updates and edits

**Found by** independent testing of edits and updates, i12 and i13, and of this fix, o01, o06 and o07.

**How it showed.** With WRF's `XTIME`, or stations that have only names, a region at the wrong positions replaced other elements together with their labels, and an append could repeat dates.

**Cause.** A region could rewrite any auxiliary coordinate, as it must ERA5's `expver`.

**Fix.** A region rewrites an auxiliary coordinate only where an index has confirmed its place, or where the store has no values yet, as in a template. An append is refused if its only labels are dates, and the store has one of them. Their order is not checked, nor is a store of one element, which may be the first of several members with one date.

**Tests.** `test_auxiliary_labels_tell_the_place_along_a_dimension_without_an_index` and the next two.

**Tried and undone (i13).** An update is refused once a station's height in whole metres, or the date of its last report, has changed. Letting a unique name, or an index that does not merely count, identify the element by itself mended that, and silently dropped the oldest run of a lagged ensemble, whose lags stay while its dates roll on. The two sources look alike, so the refusal stays, and `--overwrite` settles it. `test_no_run_takes_the_place_of_another` holds that, and `test_a_station_with_a_name_may_get_another_height_and_last_report` is expected to fail.
