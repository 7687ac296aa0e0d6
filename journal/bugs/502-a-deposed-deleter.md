# 502: A coordinator that was replaced while deleting left DEST closed

Subsystem: Deleting and overwriting

**How it showed.** In [the check of the promises](../500-the-promises-checked-again.md), a coordinator was paused while it deleted a result in a bucket. After it had woken, DEST stayed closed, though the reference says that it opens by itself. No release has this fault.

**Cause.** A coordinator that steps down drops its tasks, so the deletion never removed its pending record ([journal 200](../200-late-deletes.md)).

**Fix.** The deletion runs in a task that outlives the term. That is safe, since it is bound to its claim however late it runs.

**Cost.** None. A coordinator that exits in the middle of a deletion still leaves DEST closed.

**Test.** `test_a_bucket_opens_again_when_a_deleting_coordinator_wakes_deposed`.
