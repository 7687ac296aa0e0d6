# 871: Loops with a baseline for each year were refused, and two lambdas were joined

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** [661](661-two-requests-under-one-pattern.md) refused loops that 0.5.0 answered: each year's anomalies from its own mean, its days above its own percentile, and a title that names the year. And it joined any two lambdas, or a function and its edited self.

**Cause.** Every statistic over time was taken for a fixed baseline, every attribute for a step, and a function's name for its code.

**Fix.** In the first year of a loop, a statistic of that year may be a fixed baseline or may move with the loop. So a file records a method for either reading, and one match is enough. The second reading needs a request of one file:
the means of 1991 to 2020 and of 2021 are two baselines. Of attributes only `units` counts. A function's fingerprint now begins with a hash of its own bytecode, which the method includes.

**Still open.** Two sources may be two models, or two years of one. A function's arguments and globals may be a threshold, or the year's weights, and its helpers are among its globals. Nothing in the request tells which,
so refusing them would refuse everyday loops. [930](930-what-a-function-is-given.md) and [931](931-two-models-under-one-pattern.md) tell most of them apart.

**Cost.** Any edit of a function's code, or another minor version of Python, needs a new pattern.

**Tests.** `test_netcdf_periods.py`.
