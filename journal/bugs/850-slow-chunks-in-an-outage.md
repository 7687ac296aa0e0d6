# 850: The check for an outage took slow chunks for silent ones

Subsystem: Slow, silent and unreachable stores

**How it showed.** After [742](742-silent-chunks.md), a job that failed on a silent chunk took along the jobs on another archive in the same bucket, whose
chunks came after 25 s. No release had this.

**Cause.** The probe was stricter than a job's own read. It wanted 64 KiB in 20 s, where a request may take 30 s to begin. It was also made for
a job that had read its sub-shuffle, and was computing or uploading.

**Fix.** A chunk's probe wants 16 KiB in 35 s. It is not made for a job that works on what it has read, which has its own deadline when it reads again.

**Left.** A probe for metadata keeps its 20 s, since the rest of the three minutes is then needed for closing a DEST in the same store.

**Cost.** Queued jobs on a store that is silent only for chunks fail up to 15 s later, after about 150 s.

**Tests.** `a_job_that_fails_takes_no_queued_job_along_whose_chunks_are_only_slow`; `a_chunk_that_comes_at_a_kilobyte_a_second_passes_its_probe`;
`an_outage_check_asks_no_chunk_for_a_job_that_works_on_what_it_has_read`. Expected to fail: `a_job_that_fails_takes_no_queued_job_along_whose_metadata_is_only_slow`.
