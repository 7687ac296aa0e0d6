# 2429: `ds["lat_bnds"]` raised a ValueError

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The generative test of joins, once it looked at bounds too.

**How it showed.** The bounds could not be looked at if the file also lists them as coordinates.

**Cause.** The array was then its own coordinate, and xarray makes no Dataset of such an array.

**Fix.** That coordinate is dropped first.

**Test.** `test_any_one_change_in_any_one_file`.
