# 954: A plan too large for a small coordinator to read

Subsystem: Memory and disk budgets

**How it showed.** A node of 40 MiB took over a job on four million uneven steps, and passed its budget.

**Cause.** [762](762-a-small-successor.md) always loads one plan. Under a cgroup's limit that kills one small coordinator after another.

**Fix.** Reading a record of 6.3 MiB took 30 MiB, so one of over a sixth of the node's budget is not read. The job shows as queued, with what `claims/JOB` says of it. The coordinator hands over to the largest node as soon as that has enough,
at the [pace](743-paced-handovers.md) of the job's user, since that node may hand back. A cancel fences the job by its claim. So does its failure after two minutes without such a node, which is how long any job waits for a larger one.

**Cost.** Where only small nodes are left, such a job fails, and can be resumed on a larger one. Until then new jobs for its DEST are refused ([750](750-jobs-beside-an-unread-plan.md)), and Ctrl-C waits, since only the record says who else wants the job.

**Tests.** `test_a_small_successor_of_a_large_coordinator_stays_within_its_budget`, `test_a_job_whose_plan_is_too_large_for_the_successor_ends`.
