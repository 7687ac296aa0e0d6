# 622: Reruns that 0.5.0 allowed were refused: fewer years, and `valid_range`

Subsystem: NetCDF results

Status: partly superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** Since journal 244, the same request for fewer years could not be written to `p_{year}.nc` again. Since journal 246, claiming a DEST of 0.5.0
with a `valid_range` failed, and said falsely that the source had changed. An open job claims its DEST again after an upgrade.

**Cause.** Other years make another request. A resume compared new digests with the recorded old ones.

**Fix.** Half of the trailer's hash now stands for the request without its selections of time, unless a later step may mix periods. Files with the same such hash are one result.
A resume compares a record with digests of its own kind.

Two requests with disjoint periods still share a pattern. Refusing that would refuse a loop that writes each year from another file, or with another threshold.

**Cost.** 0.5.0 takes a new NetCDF file for another request's.

**Test.** `test_the_same_request_is_written_again_for_fewer_or_more_years` and `test_a_result_with_a_valid_range_is_still_whole`.

**A bug of the fix.** Lists of summers and of winters counted as one request. A list now stays in the hash (`test_lists_of_other_seasons_are_another_request`).
