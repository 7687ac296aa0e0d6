# 2208: An update of a reset branch dropped years

Subsystem: Updates and edits

**Found by** independent testing of stored results, c11.

**How it showed.** An overwrite was undone with `reset_branch`. The next update removed a year that the source had lost.

**Cause.** The guard used the provenance of the last job, and not of the snapshot that it replaced.

**Fix.** Each run keeps its provenance under its job's id, and the guard uses that of the main branch's last run. That is one more small file for each snapshot.

**Test.** `test_a_reset_branch_is_compared_with_its_own_sources`.
