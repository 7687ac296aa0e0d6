# 3071: An overwrite was refused right after its Python was killed

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of jobs, j03, and the list of known bugs, X17.

**How it showed.** A retry within two seconds said that DEST "is being overwritten by another command".

**Cause.** The killed Python's `gridshift run` waits that long for a SIGTERM ([2808](2808-a-time-limit-cancelled-the-job.md)), then cancels its job, and holds the overwrite's lock meanwhile. The next command tried the lock once.

**Fix.** It tries for eight seconds. So the refusal of a true rival comes that much later, and one that ends in that time is followed and not refused. A bucket has no lock, and there the reruns succeeded ([2611](2611-rows-about-results-without-a-fix.md)).

**Test.** `an_overwrite_waits_for_one_that_is_ending`.
