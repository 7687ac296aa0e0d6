# 3016: A job that was restored from a backup committed its snapshot again

Subsystem: Updates and edits

**Found by** independent testing under faults, j05.

**How it showed.** After snapshots had expired, the restored overwrite replaced a later append. After `reset_branch`, any restored job brought its snapshot back.

**Cause.** Only the ancestry of `main` showed that a job had committed.

**Fix.** A job records its snapshot beside its generation, and commits nothing if that record exists. If it was killed before that, the copy of its expired snapshot tells ([2251](2251-last-run-after-expiry.md)). That costs one read and one write for each commit.

**Test.** `test_a_job_that_is_restored_from_a_backup_does_not_commit_twice`.
