# 2706: On NFS, an exchanged source folder was read for another minute

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W24, by reading.

**How it showed.** A rerun or the cache could give the old folder's values.

**Cause.** The client trusts a name until its folder's attributes expire. Only those of the files were refreshed (journal 1162).

**Fix.** Before versions are looked up, and before a reader's first file, each folder on the way is refreshed by `statx`, outermost first. That costs a request for each folder, and only on file systems without a disk of their own.

**Test.** `test_nfs_is_asked_for_each_folder_on_the_way_to_a_chunk`. It checks the system calls, not a server.
