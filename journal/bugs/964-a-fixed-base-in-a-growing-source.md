# 964: A fixed base period in a growing source could not add a year

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** `tx90p` with a fixed base period could not add a year to `NAME_{year}.nc` once its source had grown. Nor could an anomaly whose base was a mask of years. 0.5.0 answered both rightly.
And after [journal 997](997-a-baseline-that-grows.md) a year was still added if a fixed baseline was made of one that had grown, as in `(x - x.mean("time")).sel(time=base).max("time")`.

**Cause.** A baseline was known by all the operators before it. Those include the digest of the whole source's dates, and not the extent of an earlier baseline.
In conventions other than xclim's, the plan also lists the month and day of each time.

**Fix.** A baseline whose extent is known leaves out that digest, and takes in the baselines before it. The list of months and days does not count.

**Cost.** None.

**Tests.** `test_a_source_that_has_grown_adds_a_year_if_its_baseline_has_not` and `test_a_baseline_that_is_made_of_one_that_has_grown_adds_no_period`.
