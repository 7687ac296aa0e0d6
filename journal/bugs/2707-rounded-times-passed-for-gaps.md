# 2707: Coarsely rounded times passed for missing files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** testing of the fix in journal 2407.

**How it showed.** Files of ten minutes with hours since 1900 in single precision were refused. Their distances are 450 s and 900 s.

**Cause.** A gap was any distance of 1.75 steps.

**Fix.** A long distance is no gap if, among the 32 steps around it, equally many always span the same time but for the rounding. A wider tolerance for the one distance would have hidden missing files too.

**Test.** `test_times_that_are_rounded_by_almost_a_step_leave_no_gap`, `test_a_missing_file_is_noticed_among_coarsely_rounded_times`.
