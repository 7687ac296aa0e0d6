# 2260: The same update, run twice, failed the first

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of clients (a07).

**How it showed.** If the second came while the first job was ending, the first failed with "a newer job has taken over".

**Cause.** An ending job cannot be joined, and the new claim fenced it off.

**Fix.** A submission waits for the jobs that are ending in its DEST, and is planned afterwards. That can take as long as their final check.

**Test.** `test_the_same_update_waits_for_one_that_is_ending` in `tests/faults/test_job_end.py`.
