# 386: A missing or replaced chunk was noticed only after hours of reading

Subsystem: Sources that change, resuming and upgrades

**How it showed** (g15). A chunk that was missing from the start, or was replaced early, failed its job only after hours of reading.

**Cause.** The leader compared versions once, after the last read, and made no use of the absent ones in its first listing.

**Fix.** While a read lasts, the leader looks the versions up again every minute. After the first minute it also asks the source whether
a chunk is absent that may not be. Having that chunk's batch read next was tried in vain: long batches are all assigned at the start.

**Cost.** One lookup of a sub-shuffle's inputs a minute, for those that read for longer than that. Where a lookup takes over 15 s, they are
spaced further apart, and take a fifth of the time. A corrupt chunk is still found only when it is read.

**Tests.** `a_chunk_that_changes_early_in_a_long_read_fails_the_job_within_three_minutes`; `absent_chunks_fail_or_are_filled`.
