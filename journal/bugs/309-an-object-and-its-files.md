# 309: `source(ds)` read files or attributes that had changed since `ds` was opened

Subsystem: xarray objects as sources

**How it showed.** `source(ds)` read the file that had since taken the path (e04), decoded by newer attributes than the consolidated ones (e28), and
brought back dropped coordinates (e16).

**Cause.** The checks compared the object with a second reading through its own handle, and not with what the engine would open.

**Fix.** The object is copied unless the path names a file that is open, each Zarr array's own metadata is what xarray has, and it has every index
that its files have. If two handles name one path, no open NetCDF file may have lost its name.

**Cost.** Such an object is copied, or refused if it is over 1 GiB.

**Test.** `test_a_file_that_was_replaced_after_it_was_opened_is_not_read` and the tests after it.
