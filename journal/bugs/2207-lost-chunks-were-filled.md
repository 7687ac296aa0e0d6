# 2207: An update turned years whose chunks were deleted into NaN

Subsystem: Updates and edits

**Found by** the design review (L5), and independent testing, g04.

**How it showed.** A rolling archive deleted chunks and kept its time axis. With `absent_chunks="fill"` the update replaced good means by NaN.

**Cause.** The guard compared labels only, and the leader took an absent chunk for a correction.

**Fix.** A job that fills records a bitmap of the absent chunks. An update refuses a chunk that is absent and was not, also in a part that it no longer reads.
Counts of valid values would have cost nothing, but cannot tell a loss from a mask, and an append hides one. So planning such a job lists its chunks, an update up to twice, in rounds of 15 s.
A chunk can also go while the job waits or runs, so an update that fills and has computed anything is planned once more before its commit.

**Test.** `test_a_chunk_that_was_there_is_not_filled`, `test_a_chunk_that_is_lost_after_the_planning_is_not_filled` and `test_a_lost_chunk_of_one_store_among_several`.
