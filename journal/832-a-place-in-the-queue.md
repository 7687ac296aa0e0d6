# 832: A place in the queue is lost with its coordinator

**How it showed.** A job waited for four equal jobs of another user, where three are promised, when the coordinator was killed meanwhile. [830](830-the-promises-checked-a-third-time.md) saw five.

**Cause.** Among equal jobs, the one that began to age first goes first. No record holds that order. A successor builds it anew from the order of arrival, so the three oldest jobs that the other user still has go first again.

**Still open.** A fix would save with each job when it began to age, which changes the record's format and takes one more write for each job. It was not tried.

**Test.** `a_job_keeps_its_place_in_a_flood_under_the_next_coordinator` is an expected failure.
