# 2405: A glob with a group dropped the stores without such a folder

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e20.

**How it showed.** An Icechunk repository, and a store that spelled the group otherwise, were left out.

**Cause.** The group was the glob's last name, and had to match a folder.

**Fix.** If the glob without its last names matches the root of a store, those names are a group, which each match must have. That costs a second listing of the matched folders. Names such as `t2m.zarr` are no group.

**Test.** `test_a_glob_reads_stores_and_files_of_every_kind`, `test_a_store_without_the_group_is_refused`.
