# 244: An overwrite of `NAME_{year}.nc` left the old result's other years

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** After `p_{year}.nc --overwrite` with fewer years, `open_mfdataset` joined a minimum to a maximum (a18).

**Cause.** Each file was judged alone.

**Fix.** The request is refused if it would replace some files of another request and leave others. Removing those was the first idea. But `to_netcdf` overwrites by default, and a
user who corrects one year would have lost the other 44. Files that were written one year at a time come from different requests, and are still replaced one at a time.

**Cost.** To correct one period of a result, its file must first be removed by hand.

**Test.** `test_an_overwrite_leaves_no_period_of_the_old_result`.
