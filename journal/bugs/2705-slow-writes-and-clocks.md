# 2705: A slow write or a wrong clock left stale results in the cache

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W23.

**How it showed.** A `write` was stalled by userfaultfd after it had stamped a chunk, for longer than `--settle-time`. A job cached the old mean, and a job after the write got that. And a node whose clock was a day ahead took every file for settled.

**Cause.** A file was at rest once its change time was old enough by the coordinator's clock.

**Fix.** Before a file that has lately settled is read, `lseek(SEEK_DATA)` waits for its inode's lock, which a `write` holds. On ext4 the stalled write then gave the new mean.
A node also creates a file in CLUSTER when it starts, and goes by that file's clock if it is behind.

A source on another server than CLUSTER cannot be probed, since Gridshift does not write there, and a file that a late clock has just stamped has the attributes of an old one. Nor can a node see another machine's dirty pages. Only reading all input again would show those, which a long `--settle-time` does.

**Test.** `test_a_node_whose_clock_is_ahead_of_the_files_takes_none_for_settled`. `test_a_read_waits_for_a_write_that_outlasts_the_settle_time` checks the system call, since userfaultfd needs privileges.
