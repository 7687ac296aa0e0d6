# 3106: `time: maximum` could not be joined with `time: maximum within days`

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** a lead from reading the code.

**How it showed.** Files of daily maxima were refused if some spelled their method with the days, and some without.

**Cause.** The words after a method were compared as they stood.

**Fix.** `within days` and `over days` are left out. The methods and their order must still agree, and the spacing of the steps is checked by itself.

**Test.** `test_cell_methods_may_leave_out_the_days`.
