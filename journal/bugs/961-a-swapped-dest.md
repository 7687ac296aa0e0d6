# 961: A job staged its files in a folder that another account had swapped for DEST

Subsystem: Security, permissions and credentials

**How it showed.** An account that may write in a folder above DEST renamed DEST while a job ran, and made its own folder under that name. The nodes staged the job's values there ([540](540-a-strangers-parent.md)).

**Cause.** Each node finds DEST by its path, for every write.

| Option | |
|---|---|
| Look for the job's own record in the folder | A stranger can forge it. |
| Check who owns the folder, or the record | A token's holder can rename a result of their own, which the nodes own, and write in it. |
| Compare the folder's inode number | Nobody else can have it while the true folder exists, and a stranger cannot empty that. |

**Fix.** The coordinator takes the number from the open folder that it has made private, and the claim carries it. A node opens DEST, compares, and creates the staged file through that same descriptor.
The operator's results are not private, and a file system without ACLs keeps none so. FUSE and overlayfs may renumber a folder. In those cases the folder must be the nodes' own, or hold the job's record.

**Cost.** A claim has one more field, which raises four versions. A user's job fails if DEST is replaced by a copy while it is open, and the same command resumes it.

**Tests.** `test_a_stranger_who_swaps_dest_gets_nothing_of_its_job`, `test_a_stranger_who_swaps_in_a_forged_dest_gets_no_values`.
