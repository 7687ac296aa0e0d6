# 724: Indexing many files on tmpfs ran out of CPU time

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A user's job on a large set of files on `tmpfs` was refused, since its planner ran out of CPU time.

**Cause.** Rounds of indexing hand over through the cache ([123](../123-the-index-cache.md)), which takes only files at rest. Since [351](351-files-that-never-settle.md) none on `tmpfs` is, and files that were just written never were.

**Fix.** The indexes of such files go into shards of the job's own, which are written only if another round follows, and are removed by the last. They are as fresh as those of one long pass.

**Cost.** Each job indexes such files again. The call to the planner names the job.

**Test.** `test_a_users_files_on_tmpfs_are_indexed_in_rounds`.
