# 976: A result that lost its labels while its job ran

**How it showed.** `DEST/lat` was removed during a job, as a purge of old files would. The job ended as committed, and `verify` failed.

**Cause.** A job's end looks for every chunk, but not for the metadata and coordinates that its start wrote.

**Fix.** On a file system it looks for those too, and fails if one is gone. A resume writes it again. A DEST that gives no answer then fails no job.

**Cost.** One small read, and one `stat` for each such file.

**Still open.** A bucket, where that would add requests to the end of every job, was not attempted. Nor is a record of contents read that passes 1 MiB, since a user may have forged it.

**Tests.** `test_a_job_whose_result_has_lost_its_labels_fails_and_resumes`, and as an expected failure `test_a_job_in_a_bucket_notices_lost_labels_too`.
