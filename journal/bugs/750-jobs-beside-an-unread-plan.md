# 750: One job with an unreadable plan kept all new jobs out

Subsystem: Scheduling and sharing a cluster

**How it showed.** A small node took over a job whose record it could not read ([954](954-a-plan-too-large-to-read.md)). For two minutes it refused everybody's new jobs, and loaded none of those that waited for memory.

**Cause.** New jobs are refused while any job is unloaded, so that they do not take the memory that it waits for ([762](762-a-small-successor.md)). An unread job waits for another node, and not for this one's memory.

**Fix.** Only jobs that this node can load keep new ones out, and they are loaded past an unread one. A submission is still refused if its DEST is open to an unread job's claim, since it could not join that job, and would fence it off.

**Cost.** While a job is unread, a submission takes one more look at its DEST. `delete --cluster` is refused as before. A job of 0.5.0 has no second record of its claim, so the same request replaces it, and resumes its result.

**Tests.** `test_a_plan_that_is_too_large_for_the_successor_keeps_no_other_job_out`, `test_a_plan_that_is_too_large_for_the_successor_holds_up_no_unloaded_job`.
