# 2472: `up` on a copy of CLUSTER joined the original

Subsystem: Running and watching a cluster

**Found by** independent testing of buckets and backups, n05.

**How it showed.** The new node joined the original's coordinator, which also got the jobs that were sent to the copy.

**Cause.** Only `down` compared the folders.

**Fix.** `up` makes the same check. A node that is started by hand, and `run`, do not.

**Test.** `test_up_on_a_copy_adds_no_node_to_the_original`.

Independent testing of this fix (t10) found the same in `drain`, which now makes the check too.
