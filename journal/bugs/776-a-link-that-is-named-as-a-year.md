# 776: A glob passed over a broken link to a year's folder

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** Since [772](772-broken-links-that-lose-nothing.md), `*/t2m.nc` again left out a year with status 0, if `2001` was a broken link to `era5_2001` or to `/disk/2001.nc`.
The first is what `ln -s era5_2001 /archive/2001` makes when it is run on the other disk.

**Cause.** Only the link's target was looked at, and not its own name.

**Fix.** A broken link with a digit in its name is passed over only if that name is a file's too.

**Cost.** A broken link such as `notes2` fails the glob.

**Test.** `test_a_glob_does_not_pass_over_a_link_to_a_folder_that_is_gone`.
