# 2703: A flag passed for data under a valid range with two readings

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W33.

**How it showed.** With a scale of 10 and the range 0.0 to 1000.0, the value 9990 went into a maximum.

**Cause.** Where a range in floats could bound either the stored integers or their values, only CF's reading was checked.

**Fix.** The default checks both, if they overlap and the unpacked one lies within twice what the type holds. So a job succeeds only if its result is the same under either.
`apply` masks by CF's reading, as netCDF4 does, and the error says so. A first version failed there too, which left sound files no way to mask their flags (z08). This closes the last paragraph of journal 2428.

**Test.** `test_a_value_that_one_reading_of_an_ambiguous_range_excludes_fails_the_job`, `test_an_ambiguous_range_is_applied_as_netcdf4_applies_it`.
