# 210: Fencing a job whose record is damaged, and leftover temporary files

Subsystem: Committing and verifying Zarr results

**How it showed.** Both were admitted: a job whose record was damaged could not be fenced (K8), and a crash left a record's temporary file in DEST (W2).

**Causes.** Only that record named DEST. And no listing shows temporary files.

**Fixes.** `claims/JOB` repeats the user, DEST and the claim. A job's end removes each temporary file whose record exists: a record never changes, so no writer needs it.
A write that is on its way cannot be recalled, and stays until the next job or `delete`.

**Cost.** One more write and delete in CLUSTER for each job.

**Tests.** `test_a_job_with_a_damaged_record_is_fenced`, `the_temporary_file_of_a_record_is_gone_when_a_job_ends`.
