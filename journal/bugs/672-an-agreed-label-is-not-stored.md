# 672: A scalar label that was stored as a dimension clashed with other variables

Subsystem: Selections, labels and coordinates

Status: superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md), [1041](../1041-python-keeps-no-schema-of-its-own.md)

**How it showed.** Two fixes of journal 668 broke what 0.5.0 answered rightly.

| What broke | The cause | The fix |
|---|---|---|
| With `a = x.sel(lat=20) - z.isel(lat=1)`, `xr.open_zarr` found no variable in the result of `ds.assign(a=a)`. A tree's group of both was refused, and so was a second job's `a + x`. | To keep the label, `a` kept `lat` as a stored dimension of length 1, which clashed with the others' `lat`. | The dimension is dropped as in 0.5.0. Python keeps the label and the coordinates that go with it, as it keeps a selected year. |
| After `s = ds.isel(lat=at, time=at)`, where `b` has no `lat`, `s - s.b` and `s.assign(c=2 * s.b)` were refused. | `s.b` was given a copy of the labels, and the result then had two arrays named `lat`. | Undone. Missing labels are the lesser bug, and are a known issue again. |

Labelling `b` at the selection had failed before, for a like reason. The engine would have to copy a coordinate along a dimension that an array never had.

Two wrong labels of 0.5.0 showed too. `a - x.isel(lat=0) + a` had the second operand's `lat`. So had `ds.sel(lat=20) - x.isel(lat=0)`, and a statistic with such weights,
if a variable of `ds` had no `lat` and so saw no conflict. Both are now compared, and dropped.

**The cost.** The Zarr store lacks such a label, as in 0.5.0. Operands with different selections of one dimension are planned twice more when they are combined.

**The tests.** `test_an_agreed_label_is_no_dimension_of_the_stored_result`, `test_a_netcdf_file_has_an_agreed_date`, `test_a_variable_that_gets_its_dimension_from_points_can_rejoin_its_dataset`,
`test_a_variable_without_the_dimension_brings_no_other_label_into_a_dataset`, `test_a_selected_label_stays_exactly_where_the_operands_agree`.
