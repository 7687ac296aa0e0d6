# 2710: CDO could not read a climatology with a scalar height

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of connectors, e12 and X14.

**How it showed.** CDO skipped the variable. In a seasonal climatology it took the levels for times.

**Cause.** CDO has room for one time and one level. A key became the record dimension only among four dimensions, and never if its labels were text.

**Fix.** The first dimension that is neither horizontal nor vertical is the record dimension, also beside a scalar level. If a further dimension takes the place of the levels, the scalar is named in the file's own `coordinates`, which xarray reads and CDO passes over.
No layout gives CDO five dimensions.

**Test.** `test_cdo_reads_a_climatology_with_a_scalar_height`, `test_cdo_finds_the_levels_of_a_seasonal_climatology`.
