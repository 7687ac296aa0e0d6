# 747: Why a corrupt chunk is found only when it is read

Subsystem: Lost nodes, stragglers and coordinators

**How it shows** (what is left of g15). Promise 11 has a job fail within three minutes if an input is corrupt. In a long job the chunk may be read only after hours.

**Why no fix is possible.** A missing or replaced chunk shows in a listing ([386](386-changes-during-a-long-read.md)). A corrupt one has a name, a length and a version like any other, and
differs only in its bytes. So whichever chunks are read in the first three minutes, it may be another. Finding it in time means reading all the input in three minutes,
which for 400 TB is over 2 TB/s. A pass that only checks would be as slow as the job wherever the store is the limit, and would read everything twice.

What can be kept is kept: the job fails within seconds of that read, names the chunk, commits nothing wrong, and resumes after a repair.

**Test**, expected to fail: `a_chunk_that_cannot_be_decoded_fails_a_long_read_within_three_minutes`.
