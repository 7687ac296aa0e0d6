# 832: A job lost its place in the queue when the coordinator changed

Subsystem: Scheduling and sharing a cluster

**How it showed.** A job waited for four equal jobs of another user, where three are promised, when the coordinator was killed meanwhile. [830](../830-the-promises-checked-a-third-time.md) saw five.

**Cause.** Among equal jobs, the one that began to age first goes first. No record holds that order. A successor builds it anew from the order of arrival, so the three oldest jobs that the other user still has go first again.

**Fix.** A job's record holds its place in that order: a lease term, and a number. The first record has one if its user has fewer than three active jobs, so most jobs need no further write.
The record is saved again when the job gets a place later, or had one too many because submissions were saved side by side. A job whose place was not saved yet goes behind those that have one.

**Cost.** The record's format is 9, and older ones are still read. Each job that is submitted behind three of its user's own is written once more.

**Tests.** `a_job_keeps_its_place_in_a_flood_under_the_next_coordinator` and those beside it.
