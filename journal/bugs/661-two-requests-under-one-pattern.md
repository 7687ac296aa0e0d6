# 661: Two different requests wrote years of one `NAME_{year}.nc`

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** One request wrote `p_2019.nc` and another `p_2020.nc`, both through `p_{year}.nc`, and `open_mfdataset` joined them. [244](244-other-periods-of-a-netcdf-result.md) had left this open (a18).

**Cause.** Only files that were replaced were compared.

**Fix.** Each file records its request's *method*, and every other file of the pattern must have the same. The hash of 244 would have refused everyday loops: one input file for each year, a season of each year,
a rolling mean. So the method leaves out the source, the chunks and the selected times, unless those are a baseline's. The check is made under the pattern's lock.

**What cannot be told.** The same computation on two sources may be two models, or two years of one. It is allowed. A user's function counts by its name and its outputs, since its fingerprint
changes with the years that it is called for ([871](871-which-periods-fit.md) adds its code). Also allowed is any addition to files of 0.5.0, which record no method.

**Cost.** 32 bytes in each file. To mix results on purpose, each file must be named in full.

**Tests.** `test_two_requests_do_not_share_a_pattern`, `test_netcdf_periods.py`.
