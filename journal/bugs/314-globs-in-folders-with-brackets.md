# 314: A relative glob in a folder whose name has brackets read another folder

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** In `run[1]`, `*.nc` read `run1/*.nc` (e26).

**Cause.** Both clients put the current folder before the glob as it is.

**Fix.** The listing takes a glob's leading folders as they are if they exist, as it already took a whole path. The folder that the access policy
checks is the same as before.

**Cost.** A folder whose name is a pattern hides the folders that the pattern matches.

**Test.** `test_a_relative_glob_takes_the_current_folder_as_it_is`.
