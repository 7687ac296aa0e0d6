# 973: A series kept a year with the baseline of a longer source

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** Anomalies from the mean of `in/*.nc` went to `an_{year}.nc`. The oldest input was removed, and the same request ran again. Its file stayed, with the old baseline.

**Cause.** Files of the very same request were taken to fit.

**Fix.** If the request takes a statistic of all its own times, they are judged like another request's: it may not replace only some. It costs nothing.

**Test.** `test_the_same_request_leaves_no_year_with_the_baseline_of_a_longer_source`.
