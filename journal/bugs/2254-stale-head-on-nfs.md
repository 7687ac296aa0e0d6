# 2254: On NFS, a machine could commit on a replaced head

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside formats, by reading (L7). It has not been seen on real NFS.

**How it showed.** For up to a minute, the name `repo` could lead to the old file, which lives on as Icechunk's backup. A commit on it would erase the finished one.

**Cause.** NFS trusts a known name until its folder's attributes expire.

**Fix.** DEST's folder is opened before each read of the head, which makes the client ask the server.

**Test.** `test_the_folder_is_opened_before_the_head_so_that_nfs_looks_again` in `tests/results/test_icechunk_upkeep.py`. It checks the system calls, not a server.
