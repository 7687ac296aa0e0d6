# 642: Short outages failed the final check and waiting submissions

Subsystem: Slow, silent and unreachable stores

**How it showed.** By reading the new deadlines beside what 0.5.0 waited out. No release had the first three faults.

**Causes and fixes.**

- The [final check](343-the-final-check.md) gave up after three tries, which take seconds if a store fails at once. It now tries for at least 45 s.
- It also began on the coordinator even if that had been [taken off the job](382-sick-nodes.md), which cost 35 s more. Such nodes now come last.
- A [submission that waits its turn](387-planning-beside-a-silent-store.md) failed if its store gave no answer in 20 s, which is less than
  one request's timeout. It now waits a minute, as its planner would.
- [In an outage](381-queued-jobs-in-an-outage.md) only a job's first source was asked. Now all are.

The simulation's slow stores were under no watch, so its test of them could not meet the deadline. Now they are.

**Cost.** Submissions that wait for a store that is gone fail after 90 s, not 50.

**Tests.** `a_complete_job_outlasts_a_short_outage_of_its_source`; `a_node_that_gets_no_answer_from_the_source_leaves_its_work_to_the_others`;
`a_job_needs_its_other_sources_too`; `submissions_that_wait_their_turn_outlast_a_short_outage`. A longer timeout for a bucket's own copies was rejected:
a silent bucket would then hold a job for far more than three minutes ([744](744-slow-copies.md) has a cure).
