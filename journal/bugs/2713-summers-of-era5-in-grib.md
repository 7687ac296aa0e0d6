# 2713: Summers of ERA5 in GRIB were refused if they held precipitation

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, x06.

**How it showed.** `t2m is missing at 2002-06-30 18:00:00`.

**Cause.** The reference times of analyses were compared with those of forecasts.

**Fix.** Beside another type of step, an analysis lacks a field only if the valid times say so too.

**Test.** `test_accumulations_that_start_before_a_season_leave_no_gap_in_its_analyses`.
