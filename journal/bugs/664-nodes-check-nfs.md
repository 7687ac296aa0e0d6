# 664: Nodes check NFS for `lookupcache=positive`

Subsystem: Committing and verifying Zarr results

**How it showed.** By reading: only `doctor` checked `lookupcache=positive`, and only where it was run (K1, [211](211-nfs-options.md)).

**Cause.** A leader on NFS that caches absent names can miss the fence that another machine has written.

**Fix.** A node checks CLUSTER when it starts. A coordinator checks DEST before it claims it, and so does each leader, on its own machine, before it opens a slot. The nodes of a run without a cluster do not:
their job is ended only from their own machine, which sees its own writes, and a later job aborts their slots by put-if-absent. Refusing those would refuse every home folder with the default options.

**Not tried.** Opening a folder before each look should make the client ask the server, and need no option. There was no NFS to prove that on.

**Cost.** A cluster on such a mount, which mostly worked, is refused. Each attempt reads the table of mounts.

**Tests.** `test_nfs.py`, with a table of mounts of its own.
