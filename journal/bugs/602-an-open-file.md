# 602: `to_netcdf` replaced an input that xarray had been given as an open file

Subsystem: Deleting and overwriting

**How it showed.** `source(xr.open_dataset(open(name, "rb"), engine="h5netcdf"))` and `to_netcdf(name)` replaced the request's own input by a mean.

**Cause.** xarray keeps no path for such a file, so Python noted none ([230](../230-what-a-job-really-reads.md)).

**Fix.** It notes the open file's own name, at no cost.

**Test.** `test_a_netcdf_file_that_xarray_was_given_open_is_not_replaced`, which imitates h5netcdf.
