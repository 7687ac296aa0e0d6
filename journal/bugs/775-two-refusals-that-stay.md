# 775: Two refusals of sound input: a CO2 value for each year, and the labels 0, 2, 3, 4

Subsystem: NetCDF results

Status: partly superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

0.5.0 answered both rightly, and answered their wrong twins too. Each has a test that is expected to fail.

**The labels 0, 2, 3, 4 in chunks of one.** That store has the same files, byte for byte, as one of 1, 2, 3, 4 that has lost its first chunk. `test_a_store_that_has_lost_its_first_label_equals_one_that_starts_at_zero` shows it.
The lost month is the likelier, so the job fails. `--absent-chunks fill` reads both as 0 ([810](810-a-way-through-for-labels-in-doubt.md)).

**A year's CO2 under `NAME_{year}.nc`.** `factor=411.7` for 2019 and `factor=414.2` for 2020 are the same two requests, whether the number belongs to the year or was changed by mistake ([937](937-a-value-for-each-year.md)).
Only the caller's stack could tell a loop from a second run. But a loop over two settings is a loop too, and one year that is added later is a second run. So that was not built.
The test is `test_a_function_may_be_given_a_value_for_each_year`.
