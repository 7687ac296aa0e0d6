# 2425: Two queries of one URL were taken for one file

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The list of known bugs, W27.

**How it showed.** With equal ETags, an update kept the values of the other query.

**Cause.** Only Python derived a `variant` from the query.

**Fix.** The engine derives it, from all parameters but signatures and credentials.

**Test.** `test_a_query_that_selects_the_data_makes_another_source`.
