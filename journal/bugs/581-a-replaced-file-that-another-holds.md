# 581: `source(ds)` read a replaced file that another library held open

Subsystem: xarray objects as sources

**How it showed.** `source(ds)` still read the file that had taken the path of `ds`, if `netCDF4.Dataset` or `open` held that file.

**Cause.** Journal 309 counted only xarray's handles.

**Fix.** If some open NetCDF file has no handle in xarray, the handles of netCDF4, h5py and Python are counted too.

**Cost.** In that case, one pass over Python's objects for each file.

**Test.** `test_a_file_that_was_replaced_after_it_was_opened_is_not_read`.
