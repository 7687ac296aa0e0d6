# 675: Results kept auxiliary coordinates that xarray drops

Subsystem: Selections, labels and coordinates

Status: superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md), [1041](../1041-python-keeps-no-schema-of-its-own.md)

**How it showed.** Some 170 expressions tried the fixes of journals 672 and 673 beside xarray and 0.5.0, through `compute`, `to_zarr` and `to_netcdf`.
None was newly refused. One value differed: the sign of a constant's slope, which is a rounding error. These coordinates differ, and stay open:

| The difference | The cause | In 0.5.0 |
|---|---|---|
| `quantile` keeps scalar coordinates, and `polyfit` those and auxiliary ones. | xarray builds these results without them. | The same |
| A reduction of an anomaly keeps a selected `lat`. | xarray's grouped arithmetic repeats it along time, so it goes with time. | The same |
| `weighted`, a grouped `fillna`, and grouped arithmetic of two quantiles keep a coordinate on which the operands disagree. | It is not compared there. | The same |
| With `a = x.sel(lon=90) - x.isel(lon=1)`, `ds.assign(a=a).isel(lon=0)` lacks `area`, which lies along `lon`. | `a` keeps its own `area` when its `lon` gives way, and the two conflict. | `compute` had it |
| A Zarr store has a label that was selected with `drop=True`, even beside an operand with another. | Only Python drops it. | The same |

No fix was tried: each needs a rule of its own, and the release was near.

**The five differences of journal 674** are xarray's accidents. Its weighted variance of one infinity is 0, where its plain one and NumPy's are NaN.
Its `all` of an empty last month is true with cftime's dates, and NaN with NumPy's and for any other empty period.

**The tests,** which are expected to fail: `test_a_result_has_just_the_auxiliary_coordinates_that_xarray_keeps`, `test_a_store_has_no_label_that_was_dropped`.
