# 2708: `compat="override"` refused a static variable that differs

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, X30.

**How it showed.** `open_mfdataset` with xarray's usual options failed on a land mask that differs between the files.

**Cause.** Those options were taken for a plain `source`, which compares the copies.

**Fix.** The scan has the field `differing_copies`. With it the copy is read from the file with the earliest date, as in xarray.

**Test.** `test_compat_override_takes_a_static_variable_from_the_first_file`.
