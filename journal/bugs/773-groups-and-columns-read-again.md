# 773: A variable in a NetCDF group, and Parquet files without columns, were passed over

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A year whose file had `t2m` in a group was still left out, with status 0, if its root held anything else, such as `crs` ([812](812-years-that-a-glob-passed-over.md)).
A file with only a group's map of the mean `t2m` refused its set. And Parquet references that had lost both `path` and `size` were still absent chunks ([768](768-references-without-paths.md)).

**Cause.** Any other variable in the root excused a file, and only names were compared. Only `size` was taken for the sign of ranges.

**Fix.** An array in a group counts if it has as many dimensions. Its file is excused only if the dates in its root are those of a file that is read: one must hold the middle of the other. `offset` is a sign of ranges too.

**Cost.** The cached indexes have a new format.

**Tests.** `test_a_period_in_a_group_is_not_passed_over_whatever_the_root_holds`, `test_a_group_may_use_the_name_for_an_array_with_other_dimensions` and `test_parquet_references_without_their_paths_are_not_absent_chunks`.
