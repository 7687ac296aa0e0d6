# 2401: One 404 dated every step at the epoch

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e09.

**How it showed.** The job succeeded, and `verify` passed.

**Cause.** A dimension's labels were read and checked for planning, and read again, unchecked, for the result.

**Fix.** They are read once and kept, which costs the planner their stored size. A read of any coordinate is also repeated unless it finds exactly the chunks that the lookup of versions found.

**Test.** `test_one_404_for_a_coordinate_changes_nothing`.
