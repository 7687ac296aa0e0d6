# 997: Years with different baselines were added as the source grew

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** `(x - x.mean("time")).sel(time=year)` was added to `NAME_{year}.nc` once a year, as the source grew. Each file had another baseline, and nothing was refused.
So it was with `r95ptot` and a base period that is open, or reaches beyond the source's end.

**Cause.** A baseline was known by its selections, which stay the same.

**Fix.** It is also known by its first day, its last day and its number of steps.

**Cost.** The metadata is read once more for each statistic over time, if the result has dates.

**Test.** `test_a_baseline_that_has_grown_with_its_source_adds_no_period`.
