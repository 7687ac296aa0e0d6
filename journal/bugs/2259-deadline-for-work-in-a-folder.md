# 2259: A stalled mount could hold a job's end for ever

Subsystem: Committing and verifying Zarr results

**Found by** the design review, by reading (H3).

**How it showed.** The swap of a repository's head, an update's removals and a part of closing had no timeout.

**Cause.** They bypassed the retries, which carried the deadline.

**Fix.** All work on DEST's folder gives up after 30 s without progress.

**Test.** `work_on_a_stalled_mount_times_out`.
