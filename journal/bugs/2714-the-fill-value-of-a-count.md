# 2714: A NetCDF count ignored the requested fill value

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, x07.

**How it showed.** The file had -2147483647 in place of -99.

**Cause.** Integers that were narrowed to 32 bits always got NetCDF's default.

**Fix.** They keep a fill value that fits.

**Test.** `test_a_count_gets_the_fill_value_that_was_asked_for`.
