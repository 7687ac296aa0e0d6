# 2411: Masks that differed between files were merged

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e02.

**How it showed.** A land mask of floats became the union of two.

**Cause.** 0 and -1 were taken for NEMO's holes in any coordinate of two dimensions.

**Fix.** Only latitudes, longitudes and their bounds have holes.

**Test.** `test_any_one_change_in_any_one_file[land]`.
