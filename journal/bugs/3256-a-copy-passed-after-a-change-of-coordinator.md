# 3256: A copy of CLUSTER passed once its original had another coordinator

Subsystem: Running and watching a cluster

**Found by** independent testing of a shared cluster under faults, j06.

**How it showed.** `cancel` on a nightly backup fenced DEST, and failed the job of the running cluster.

**Cause.** The check asked only the node that the copied lease names.

**Fix.** It asks the node that the original's own lease names, if that folder can be read. A copy that was made after `down` is a backup to restore, and is not refused. One that was made after a kill has the same bytes as a running cluster's, so it is refused while the original runs (n54).

**Test.** `test_a_copy_is_refused_after_its_original_has_changed_coordinators`.
