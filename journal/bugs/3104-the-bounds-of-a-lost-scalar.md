# 3104: A lost scalar read as 0, though its bounds excluded that

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W17.

**How it showed.** A depth of 7 between 5 and 9 became 0 when its Zarr chunk was lost.

**Cause.** Only the bounds of a dimension's labels were looked at.

**Fix.** Those of every coordinate are. What is left of W17 has the bytes of a sound store (journal 2717).

**Test.** `test_its_bounds_tell_a_lost_scalar_from_an_omitted_zero`, `test_a_scalar_of_zero_within_its_bounds_is_read`.
