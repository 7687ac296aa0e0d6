# 2753: Revoking a token or a grant stopped no running job

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S7.

**How it showed.** A user without any access could have 200 open jobs, which went on reading and writing, also after a restart.

**Cause.** Access was checked only at submission.

**Fix.** A job records its token's hash. While such jobs are open, the coordinator reads the tombstones and the policy once a second. A job fails if its token is revoked, or if its DEST, its functions or any input is no longer allowed.
Only a tombstone or a policy that was read ends a job, so a missing file or a short listing ends none. A new coordinator compares each job once, which reads its tables of references.
Replacing a token now ends its jobs, which the same commands resume. A job that others have joined ends for all.

**Test.** `test_an_open_job_ends_with_the_access_that_it_needs`.

Independent testing of this fix (y07) found two cases that stay open. A job goes on when the token of a user who has only joined it is revoked, even if nobody else wants it. So does one that reads another's private result in a common folder, when the grant to read that is withdrawn.
