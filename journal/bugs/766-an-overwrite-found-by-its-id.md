# 766: `Client.job(id).result()` failed for an overwrite

Subsystem: The Python client and the command line

**How it showed.** `Client.job(id).result()` of a finished overwrite raised `ResultReplaced`, though DEST held its result. 0.5.0 failed too, and said that the hidden folder held no result.

**Cause.** The cluster knows only the hidden folder in which the job wrote. The overwriting command then moves the result to DEST.

**Fix.** If the hidden folder no longer has the job's result, DEST is opened, under the same check that this job wrote it. The result leaves the one only when it is in the other.

**Cost.** None. A result that is opened just before the move raises `ResultReplaced` when it is read, and must be opened again.

**Test.** `test_the_result_of_an_overwrite_is_found_by_its_jobs_id`.
