# 2702: On NFS, a file that was written just before the rename was replaced

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, L22.

**How it showed.** Another program's file was lost if it got its name between the last look and the rename.

**Cause.** NFS cannot exchange two names, so a plain rename followed the look.

**Fix.** The old file is renamed to a hidden name and checked there. The new one is then linked, which fails if the name is taken. A file that is not the expected one is put back.
The name is absent for a moment. If the export is killed then, the next one puts the file back.

**Test.** `test_a_file_that_is_replaced_just_after_the_last_look_is_put_back` and `test_a_file_that_a_killed_export_has_moved_aside_is_put_back`. They turn the exchange off, and use no NFS server.
