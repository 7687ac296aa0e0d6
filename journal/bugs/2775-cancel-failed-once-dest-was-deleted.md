# 2775: `cancel` without nodes failed once DEST was deleted

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w15.

**How it showed.** It waited out its patience, and said that work might still commit.

**Cause.** A claim that was gone counted as a DEST that could not be closed.

**Fix.** It counts as fenced, unless the folder around DEST is missing too, as when this machine lacks that volume.

**Test.** `test_a_job_whose_dest_was_deleted_is_cancelled_without_nodes`.
