# 3405: A station with a declared id could not get another height

Subsystem: Updates and edits

**Found by** independent testing of updates, i13 and o15.

**How it showed.** An update was refused once a station's height in whole metres, or the date of its last report, had changed.

**Cause.** Every date and every unique integer had to stay. Guessing which of them identify has lost data ([3014](3014-auxiliary-labels.md)).

**Fix.** CF lets a file say so: `cf_role = "timeseries_id"`. Beside such a coordinate, other dates and integers only describe. The index and unique names must still stay. Ids that count from 0 or 1 are not trusted, since each version of an archive may give them anew.

**What stays.** Without that attribute, stations with a corrected date have the same bytes as a lagged ensemble that has lost a run. That is refused, and `test_a_station_with_a_name_may_get_another_height_and_last_report` is expected to fail.

**Test.** `test_a_station_is_known_by_its_declared_id`.
