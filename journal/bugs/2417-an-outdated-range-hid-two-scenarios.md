# 2417: An outdated valid range made two scenarios pass for repeats

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e18.

**How it showed.** Only the first scenario was read.

**Cause.** Repeats were compared after masking by the range, so both were all NaN.

**Fix.** They are compared without the range.

**Test.** `test_an_outdated_valid_range_hides_no_difference_between_repeats`.
