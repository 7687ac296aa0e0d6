# 752: The simulation's time limit was too short for a poison chunk in a slow read

Subsystem: Lost nodes, stragglers and coordinators

**How it showed** (seeds 31700799 with climatologies, and 31401566 on shared stores). The simulation said that a job had not ended.

**Both jobs end.** With the limit lifted, each fails and names its chunk, and the next job commits the right bytes.
In the first, a read up to the chunk takes 815 s. Three crashes cost that each, and the job fails 31 s after the third. In the second, one batch takes minutes, and the job fails 253 s after the run was stopped.

**Cause.** The checker was wrong. Guarantee 11 says that each of the first three crashes may take as long as reading up to the chunk.
The [limit on time without progress](../801-a-limit-on-time-without-progress.md) allowed two reads of each chunk, and none for those crashes.

**Fix.** After each of the first three crashes on a source's poison chunk, what has been read may be read once more. The engine is unchanged.

**Why it is as strict.** A run without such a crash is judged as before, and so are the tests' own seeds and the usual settings. Later crashes earn nothing, and a crash is no progress itself,
so an engine that never finds the chunk still reaches the limit.

**Tests.** `each_of_the_first_crashes_on_a_poison_chunk_allows_one_more_read`, `a_poison_chunk_late_in_a_slow_read_fails_its_job_soon_after_the_third_crash`.
