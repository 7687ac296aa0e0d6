# 302: Attribute names that NetCDF forbids crashed the writer

Subsystem: NetCDF results

**How it showed.** `_NCProperties`, `NAME` or a name with a slash killed the writer after the job had run (e17).

**Cause.** The names were passed to the library as they were.

**Fix.** Such a name gets underscores.

**Cost.** None.

**Test.** `test_attributes_whose_names_netcdf_forbids_are_renamed`.
