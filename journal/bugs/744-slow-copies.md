# 744: A slow copy inside a bucket timed out

Subsystem: Slow, silent and unreachable stores

**How it showed.** A job failed if its bucket sent nothing for 30 s while it copied a large result file.

**Cause.** The commit allowed a second for each MiB, but the HTTP client below it timed out after 30 s. Lifting that alone would have let a silent bucket hold a job for an hour.

**Fix.** A copy, and the joining of a multipart upload, have no timeout in the HTTP client. While one lasts, the bucket is asked about the object every 5 s, and
each answer counts as progress, for up to a second for each MiB. So a silent bucket is given up after 30 s, and that now counts towards the job's deadline.

**Cost.** A HEAD every 5 s for each long copy. If only the copy's own connection is lost, the retry comes later: after 17 minutes for 1 GiB.

**Tests.** `a_store_may_take_a_minute_to_copy_a_file`; `a_copy_may_take_as_long_as_its_size_explains_while_its_bucket_answers`;
`test_a_bucket_may_take_longer_than_a_requests_timeout_to_copy_a_large_file`.
