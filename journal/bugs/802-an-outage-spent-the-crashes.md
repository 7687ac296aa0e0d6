# 802: An outage of DEST used up a job's allowance of crashes

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1360](../1360-one-deadline-without-net-progress.md)

**How it showed.** DEST was away for a minute, and came back. One leader was then lost, and the job failed with "one leader after another was lost" (seed 7136 with a shared source, 7216 with precomputing).
Both seeds are among the tests' own, where the outage had excused it ([800](../800-narrower-excuses.md)).

**Cause.** Giving up and crashing drew on one budget. Three leaders that gave up in the outage spent all twelve of it.

**Fix.** They are counted apart. A sub-shuffle still fails when its fourth leader gives up, or at its thirteenth crash.

**Cost.** A job that meets both kinds of trouble may try for as long as both allow. A job's record has a new field, and those without it are still read.

**Tests.** `a_job_that_has_outlasted_an_outage_outlives_a_leader`, `an_outage_that_a_job_has_outlasted_leaves_it_all_its_crashes`.
