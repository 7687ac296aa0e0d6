# 976: A job did not notice that its result's coordinates were removed

Subsystem: Committing and verifying Zarr results

Status: partly superseded by [687](687-the-length-of-the-contents.md)

**How it showed.** `DEST/lat` was removed during a job, as a purge of old files would. The job ended as committed, and `verify` failed.

**Cause.** A job's end looks for every chunk, but not for the metadata and coordinates that its start wrote.

**Fix.** It looks for those too, and fails if one is gone. A resume writes it again. A DEST that gives no answer then fails no job.

**Cost.** One small read, and one `stat` or HEAD request for each such file.

**Still open,** until [687](687-the-length-of-the-contents.md). Of a user's record of contents only 1 MiB is read, besides the labels of sub-shuffles, since the user may have forged it. The plan does not know the true length. The claim could hold it, but that changes four formats.

**Tests.** `test_a_job_whose_result_has_lost_its_labels_fails_and_resumes`, `test_a_job_in_a_bucket_notices_lost_labels_too` and `a_lost_one_of_very_many_documents_is_named`. `a_lost_one_of_a_users_very_many_documents_is_named` was expected to fail.
