# 3606: Damaged statistics can still cost a further read

Subsystem: Caches and reuse

**Found by** `damaged_statistics_cost_each_job_only_one_read`, after [3604](3604-an-open-job-wrote-into-a-restored-result.md) had added a request and so moved the events of every seed.

**How it showed.** Three jobs and one precomputation need four reads of the input, and the limit is 4.1. Of the 300 seeds, 95 and 285 read it 4.119 times, and 108 read it 4.712 times. Every answer was right.

**Cause.** There are two. In seed 108, the statistics of February were rejected, and the coordinator had them computed a second time, although they could not be read back either. In seed 285, one job read three of its batches twice, with no loss, exclusion or retry in the log. That is the size of a speculative repeat, which [3203](3203-five-simulated-tests-traced.md) made rarer. Why that reader counted as late was not traced, nor was seed 95.

**Fix.** None. Both cost only time, and a change in the rules for stragglers or precomputing could not have been tested before the release. It is a known issue.

**Test.** That test keeps its limit, workload and seeds, and is expected to fail. `jobs_run_alone_if_their_statistics_are_damaged` still holds the limit on its own seeds.
