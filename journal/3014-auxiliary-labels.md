# 3014: A misplaced region overwrote other dates, and a corrected height blocked updates

**Found by** independent testing of edits and updates, i12 and i13.

**How it showed.** With WRF's `XTIME`, or stations that have only names, a region at the wrong positions replaced other elements together with their labels, and an append could repeat dates. An update was refused as "losing data" once a station's height in whole metres, or the date of its last report, had changed.

**Cause.** A region could rewrite any auxiliary coordinate, as it must ERA5's `expver`. An update took every auxiliary date, and all unique integers, for an identity.

**Fix.** A region rewrites an auxiliary coordinate only where an index has confirmed its place. An append is refused if its only labels are dates that the store has. Where elements have unique texts, or an index of integers that does not merely count, an update takes other integers for descriptions, and dates too if the variable has a time of its own.

**Tests.** `test_auxiliary_labels_tell_the_place_along_a_dimension_without_an_index` and `test_a_station_with_a_name_may_get_another_height_and_last_report`.
