# 2470: Replaced input failed a job if its leader had changed too

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of the core under faults, m01.

**How it showed.** Chunks that had been read were replaced once, and the leader was then lost. The job failed with `source_changed`, though either event alone costs only time.

**Cause.** An attempt starts again if its leader's two looks differ. The new leader took both after the replacement, and only the seal saw the old version.

**Fix.** Under a later leader, versions that the seal refuses start the attempt again, as they do after a checkpoint. A source with absent chunks still fails, since that leader cannot tell whether it is being deleted.

**Test.** `test_chunks_that_an_earlier_leader_has_read_are_read_again`.
