# 2423: Members of ECMWF's ensembles in GRIB 1 were not told apart

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e15.

**How it showed.** Sound files were refused, and rarer levels had other names than cfgrib's.

**Cause.** Both tables were incomplete.

**Fix.** They were filled in by trying every number in ecCodes. Local definition 192, which nests others, and a few types of level remain without.

**Test.** `test_grib_labels.py`.
