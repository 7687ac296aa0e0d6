# 2261: A successful overwrite raised `ResultReplaced`

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of clients (a08).

**How it showed.** After a failed attempt and a change of the source, `mode="w"` replaced the result and then raised.

**Cause.** The command ran two jobs, and Python looked in DEST for the first.

**Fix.** `Job.id` follows the command's last job.

**Test.** `test_an_overwrite_that_cannot_resume_its_last_attempt_returns_its_result` in `tests/faults/test_job_end.py`.
