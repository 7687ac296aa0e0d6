# 2422: A classic header over 64 KiB was called corrupt

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e13.

**How it showed.** Three of twelve history files with 400 variables were refused.

**Cause.** netcdf-reader parses a prefix, and does not read on if an attribute passes its end.

**Fix.** After that error it is given a prefix twice as long, up to 16 MiB.

**Test.** `test_a_classic_header_may_be_long`.
