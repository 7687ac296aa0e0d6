# 2764: An `up` on Dask stopped the running cluster

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w04.

**How it showed.** After a second `up` had failed, no node ran. An `up` of another CLUSTER stopped the first one's nodes in silence.

**Cause.** A worker has one plugin, which was replaced at once, and removed after a failure.

**Fix.** A failed `up` starts the earlier nodes again. One of another CLUSTER is refused, unless the running nodes were started unasked for a call from Python, and have no open job.

**Test.** `test_an_up_that_fails_or_is_refused_leaves_the_running_cluster`.
