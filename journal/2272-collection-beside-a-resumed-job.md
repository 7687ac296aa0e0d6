# 2272: Garbage collection could empty the snapshot of a resumed job

**Found by** the review against outside formats, by reading (L8).

**How it showed.** Icechunk decides which chunks to keep, and later deletes the others by age. A job that committed between those steps lost the chunks of its failed predecessor, even with the advised time.

**Cause.** Those chunks were older than the job.

**Fix.** A job touches the chunks that it takes over and that no snapshot names, before it looks for them. In a bucket that copies each onto itself. A collection that has already listed such a chunk as old can still delete it. Fresh names would close that too, but the job's manifests are final, so later updates would look for the old names.

**Test.** `test_the_chunks_that_a_job_takes_over_are_no_older_than_it`. `test_a_collection_that_has_listed_its_garbage_spares_a_resumed_job` is expected to fail.
