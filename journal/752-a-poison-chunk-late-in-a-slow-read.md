# 752: A poison chunk late in a slow read

**How it showed** (seed 31700799 with climatologies). The simulation said that a job had not ended.

**Cause.** With batches of one input, the job's only fitting node takes 815 s to reach a chunk that kills it. It was killed twice, and was reading for the third time when the run was stopped.
No node was idle or stuck. The [limit on time without progress](801-a-limit-on-time-without-progress.md) allows two reads of each chunk, and none for the crashes that a poison chunk causes, so the third read counted as wasted.

**Still open.** Neither the engine nor that limit was changed, and the seed still fails. The retry budget bounds the crashes, and crash markers shorten the later ones.
That such a chunk is found only when it is read is a known issue, which `a_chunk_that_cannot_be_decoded_fails_a_long_read_within_three_minutes` shows.
