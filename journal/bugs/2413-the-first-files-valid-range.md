# 2413: Joined levels got the first file's valid range

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e04.

**How it showed.** netCDF4 read a whole level of the result as missing.

**Cause.** A concatenation had the attributes of its first part.

**Fix.** It gets the widest of the ranges, as files along time did already.

**Test.** `test_joined_levels_get_a_valid_range_that_holds_all`.
