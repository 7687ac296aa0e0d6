# 2712: Pentads, weekly summers and uneven hours were refused

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, x03, x04 and x09.

**How it showed.** Complete archives needed `--time-overlaps` or `--time-gaps`, and an xarray object ignored both options.

**Cause.** February's last pentad and a step at 23:00 came "too soon". Weeks begin on other dates each year, so their gap did not seem to recur.

**Fix.** Each is now known, and the options are passed on.
Files of one step without bounds on days 1 and 16, or in January and July, still need the option. They have the bytes of two sets of monthly or yearly means, one stamped at the start and one in the middle.

**Test.** `test_one_series_needs_no_option`, `test_an_xarray_object_takes_the_option_for_gaps`.
