# 930: A function with other arguments added years to a series

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** `scaled(block, factor=2)` wrote `p_2019.nc` and `factor=3` wrote `p_2020.nc`. So did another global, or an edited helper. And a loop whose baseline was each year's summer was refused ([871](871-which-periods-fit.md), [912](912-an-edited-function-under-a-decorator.md)).

**Cause.** A function counted by its own code, since an argument may belong to the year. A baseline could move only if it had all of the file's times.

**Fix.** A function's method is now a fingerprint of all that it is given and refers to, with its packages' settings. Of a user's module only what some code names counts. It leaves out the versions of packages, random generators,
and arrays with the dates or the length of one period. Small whole numbers, and the dates in strings, are listed beside the hash. Two of those must be equal, or differ as the two files' dates do. So `year=y, base=1991` fits even in 1991.
The engine says which dates a baseline has. If they span at most a year, and end in the file's, the moving reading has their months and end days.

**Cost.** A value of the year that does not show it, such as its CO2, is refused, as it was already in `t2m > threshold`. Such a loop names each file in full. The fingerprint is taken once more, and a baseline is planned once more.

**Still open.** Two arrays as long as a year or a month may be two years' weights, or two climatologies. They are taken for the first.

**Tests.** `test_netcdf_periods.py`.
