# 3107: Composites of 16 days, and summers named by month, were taken for two sets of means

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, l03.

**How it showed.** MODIS's files were refused once they crossed a New Year, and so were `t_06_2003.nc` to `t_08_2005.nc`.

**Cause.** Any 28 to 31 days passed for a month, and composites come 29 days apart between December and January. Three runs of names that take turns passed for three sets.

**Fix.** Two stamps are a month apart only by the lengths of their own months. Three successive months of each year are a season.
A random program met the same with exactly even steps of 700 hours. Even steps that drift through the months are one series.

**What no reader can tell.** Files of one step, without bounds or `time: point`, on the 1st and the 16th of each month are half months, or monthly means stamped once at the start and once in the middle. Those of 1 January and 1 July are two months of each year, or yearly means stamped likewise.
The test makes both from the same code, so they have the same bytes. Reading the second would double a sum, so they need `--time-overlaps allow`. With bounds, or with several steps in a file, they need no option, and they never pass for missing files.

**Test.** `test_one_series_needs_no_option`, `test_steps_that_may_be_one_period_need_an_option`.
