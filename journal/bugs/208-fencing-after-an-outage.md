# 208: A failed job was not fenced or cleaned up after an outage of DEST

Subsystem: Committing and verifying Zarr results

**How it showed.** After an outage of DEST, a failed job's staged files stayed for good, and it could still commit (a23).

**Cause.** The coordinator tried to close DEST once.

**Fix.** Before it reports the end, it writes `unfenced/JOB`. Every coordinator works through those records, one at a time, until each DEST answers. Holding the report back instead would break the three minutes.

**Cost.** A listing when a coordinator starts, and a try each minute for each such job. A local run has no cluster that outlives it, so there the resume or `delete` sweeps.

**Test.** `test_a_job_is_fenced_and_swept_when_its_dest_is_back`.
