# 812: A glob left out a year behind a broken link or in a group

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [772](772-broken-links-that-lose-nothing.md), [773](773-groups-and-columns-read-again.md)

**How it showed.** With status 0, `*/t2m.nc` left out a year whose folder was a link to a disk that was not mounted, and `*.nc` one whose file had `t2m` in a group. xarray leaves them out too.

**Cause.** A folder that is not there is listed as empty, and a file without the variable passed for one of another variable.

**Fix.** A broken link that matches a folder of the glob is an error. A file's index has the names in its groups, and a variable with dates is refused if a file has it only there, unless that is another variable's file.

**Cost.** A broken link that matches is an error even if it never led to such files, which is a known issue. Indexing reads the headers of up to 64 groups of a file.

**Test.** `test_a_glob_does_not_pass_over_a_link_to_a_folder_that_is_gone` and `test_a_file_that_has_the_variable_only_in_a_group_is_not_passed_over`.
