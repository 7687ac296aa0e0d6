# 311: GRIB 2's type of time increment and subdivisions of angles were ignored

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A mean of analyses was valid a month late (e10). A grid in thousandths of a degree was 1,000 times too small (e22).

**Cause.** The type of time increment and the subdivisions of the basic angle were not read.

**Fix.** Both are. Subdivisions that do not divide a million are refused.

**Cost.** None.

**Test.** `test_a_mean_of_analyses_has_no_step` and `test_angles_in_thousandths_of_a_degree`.
