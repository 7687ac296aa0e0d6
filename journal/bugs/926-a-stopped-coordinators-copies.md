# 926: A coordinator that was stopped while publishing closed DEST

Subsystem: Committing and verifying Zarr results

Status: superseded by [1000](../1000-late-requests-in-buckets.md)

**How it showed.** A coordinator got SIGTERM while it published a withheld document on S3, and DEST stayed closed.

**Cause.** Only a leader's publishing outlived its scope. A coordinator gave up its copies, and left their record.

**Fix.** On a real node, a batch of copies whose caller stops waiting goes on in a task of its own, for which the exit waits. The simulation does not do that, so it still meets the harder case.
A later publisher now also sends batches of 128, and a damaged file no longer makes it give up the other copies of its batch.

**Cost.** Two requests for each further batch of a later publisher.

**Test.** `test_a_coordinator_that_is_stopped_finishes_its_copies`.
