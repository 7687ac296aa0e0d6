# 3102: With local locks, two machines could write one NetCDF file at once

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, L18.

**How it showed.** By reading: with `localflock` or `nolock` both get the lock, and then share one folder of unfinished files.

**Cause.** Only overwrites of Zarr signed their lock on such a mount (journal 2853).

**Fix.** An export does so too. Another machine is refused, and is told which file to remove if the first has ended.

**Test.** `test_no_netcdf_is_written_under_the_local_lock_of_another_machine`. Its earlier form showed its false table of mounts only to the command, and not to the child that takes the lock, so no fix could have passed it. No real NFS or Lustre was at hand.
