# 2416: A step whose time was rounded counted twice

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e14.

**How it showed.** A day had 25 hours, two of them 3 microseconds apart.

**Cause.** Times were compared as exact nanoseconds, though floats of days since the year 1 resolve only 10 microseconds.

**Fix.** Times of two files are one if they differ by no more than the rounding of their floats, and by far less than a step. A file of one step shows none, and gets a millisecond: without that limit the fix merged distinct times in single precision (second tester, r02).

**Test.** `test_a_repeated_step_is_known_despite_the_rounding_of_its_time`.
