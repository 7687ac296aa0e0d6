# 958: A job without a plan failed without saying that DEST was not fenced

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** A job's record was damaged, and the new coordinator could read DEST but not write in it. The failure said "1 sub-shuffles are committed", and not that more could follow, as promise 10 requires.

**Cause.** Only a job with a plan had its failure completed by the result of its fence. A job has none if its record is damaged or [too large](954-a-plan-too-large-to-read.md), or cannot be planned again after an upgrade.

**Fix.** `status_without_plan` does that for all its callers.

**Cost.** None.

**Test.** `test_a_job_that_fails_without_its_plan_says_if_it_could_not_be_fenced`.
