# 912: An edited function under a decorator added years to a series

Subsystem: NetCDF results

Status: superseded by [930](930-what-a-function-is-given.md), [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** A function and its edited self still wrote years to one `NAME_{year}.nc` if it was decorated, a method, or a callable object.

**Cause.** [871](871-which-periods-fit.md) hashed only the outermost code, and only that of a plain function.

**Fix.** The hash follows `__wrapped__`, `np.vectorize`, a method's function and a class's `__call__`. Installed code behind those is left out, so that a new NumPy needs no new pattern.

**Later.** [930](930-what-a-function-is-given.md) replaced this hash, and allows a loop whose baseline is a part of each year.

**Cost.** None.

**Tests.** `test_an_edited_function_adds_no_period_however_it_is_wrapped`.
