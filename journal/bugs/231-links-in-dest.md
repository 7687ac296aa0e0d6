# 231: Clean-up followed a link in DEST, and emptied another result

Subsystem: Deleting and overwriting

**How it showed.** A link at `DEST/__gridshift/aa` made the operator's job empty another user's result (f05).

**Cause.** The end of a job removed every other folder in `__gridshift`, through a listing that follows links unless the job has a token.

**Fix.** On a file system a folder is removed through descriptors that follow no link below DEST, whoever runs the job. Only folders that are named as claims are swept.
Publishing had the same fault, and replaced the chunks that a link at `t2m/c` led to. It now fails at such a link.

**Cost.** Without a token, the files of one folder are removed one after another, and not 16 at once.

**Test.** `test_a_jobs_cleanup_follows_no_link` and `test_a_resume_publishes_through_no_link`.
