# 342: A request joined a job on an older Icechunk snapshot

Subsystem: Sources that change, resuming and upgrades

**How it showed.** After a correction was committed to Icechunk, the same command joined the queued job, and exited with 0 and the old values (h06).

**Cause.** A join compared only the request's hash, which leaves out the references and the labels.

**Fix.** A table of references has a digest, and a job is joined only if the digests are equal. Otherwise the new job takes DEST over, as a resume does. A join also compares the labels, as a resume does.

**Cost.** The older job fails. The plan's format changed.

**Test.** `test_a_request_after_a_commit_does_not_join_a_job_on_the_old_snapshot`.
