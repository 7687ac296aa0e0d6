# 2415: A period under two time stamps counted twice

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e05; of earlier suspicions, g19, W3 and W4.

**How it showed.** A year had 13 months, and two sets of daily means doubled a sum.

**Cause.** Only files whose stamps interleave, and files of one step with equal bounds, were compared. The name `valid_time` was taken to mean instants, though xarray's means keep it.

**Fix.** Every two neighbouring steps of different files are compared. Bounds decide, and so does `time: point`. Without them the files are refused if a step comes too soon, if steps come twice in each day, month or year, or if two or three runs of names take turns. `--time-overlaps allow` settles each case.
Two downloads of ERA5 for 00 and 12 UTC now need that option, since daily means of ERA5 have the same metadata. That supersedes journal 1741.

One case is accepted: files of one step, evenly spaced, named in the order of time, with no bounds and no `cell_methods`. Two such sets of daily means have the bytes of one series of analyses, which is the commonest kind of archive.

**Test.** `test_steps_that_may_be_one_period_need_an_option`, `test_one_series_needs_no_option`.
