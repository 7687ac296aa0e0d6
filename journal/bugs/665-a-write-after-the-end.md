# 665: A write that arrives after its job's end leaves a file in `__gridshift`

Subsystem: Committing and verifying Zarr results

**How it shows.** A killed node's request is delivered after its job, and any resume, has ended. It leaves a file in `__gridshift` (W2, [210](210-a-damaged-record-and-leftovers.md)).

**Why it stays.** By then every process may have exited, so nobody can remove the file. Only the store could refuse it, and its one condition is on the key that is written.

- *Put-if-absent* is refused only while something lies at that key. That blocker is the same leftover, for every key and for ever.
- *If-Match on a placeholder* is refused once the placeholder is gone. But the placeholder's own write can arrive late.
- *A copy from an object that the job's end removes* is refused, and that is how files are published. It cannot carry new bytes, and Azure has none that we can use. Making each placeholder by such a copy
  doubles the writes, and a copy that has read its source can still finish after the sweep.
- *A later sweep by the coordinator* only moves the deadline, and a run without a cluster has no coordinator left.

So no fix is complete where requests can be delayed without limit. A writer that lives removes its own late files, and the next job or `delete` removes the rest. No reader, manifest or later result can take such a file for data.

**Test.** `test_a_write_that_arrives_after_its_job_leaves_no_file` is expected to fail.
