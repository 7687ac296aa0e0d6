# 934: An append failed a job that had taken a part from the cache

Subsystem: Sources that change, resuming and upgrades

**How it showed.** A job took some cells of its last year from a larger cached result. An append to that year's last chunk then failed the job at its end ([720](../720-appends-to-a-partly-filled-chunk.md)).

**Cause.** Nothing had been read, so the manifest had no hash of the elements.

**Fix.** It takes over the cached results' hashes, with their keys. After an append the check gets those results' extents from the cache, and hashes the same elements.
To hash the job's own elements at once would be simpler, but precomputed statistics promise to read no input.

**Cost.** A manifest may be 384 bytes longer. The check reads the partly filled chunks of the larger results, and a correction anywhere in those fails the job.

**Still open.** The job still fails if such a result has left the cache by then, or if one sub-shuffle has that chunk's cells from more than 8. Their extents take up to 16 KiB each, which a manifest has no room for.

**Tests.** `test_an_append_after_a_year_was_taken_from_the_cache` and `test_an_append_after_a_year_was_taken_from_statistics`. `test_an_append_after_a_part_was_taken_from_a_result_that_is_gone` is expected to fail.
