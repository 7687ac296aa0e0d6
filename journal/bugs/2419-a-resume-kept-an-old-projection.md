# 2419: A rerun kept a projection that the source had corrected

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The list of known bugs, W34.

**How it showed.** The same command succeeded, and left the old parameters.

**Cause.** The request's hash covered only the attributes that decode values.

**Fix.** It covers grid mappings, so such a rerun needs `--update`. That also holds for results of 0.7.0 whose source has a grid mapping. A join keeps the first file's global attributes, as the manual says and xarray does: no value or label is read by them.

**Test.** `test_a_result_is_not_resumed_under_a_projection_that_has_changed`.
