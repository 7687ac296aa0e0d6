# 3200: A read that took minutes was taken for no progress

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the simulation, and the list of known bugs, H8.

**How it showed.** Sixteen nodes read chunks of 200 s each while thirty coordinators were killed. The job failed for "no net progress" with 3 of 40 seeds. The test had one seed, which met this after other changes had moved its events ([2809](2809-simulated-tests-that-passed-by-chance.md)).

**Cause.** Until the first chunk is complete, all progress is parts of reads. The oldest requests have most of it. When their node is lost the sum falls, and the requests that replace them queue behind all others, so it stays below its peak. Yet the job loses nothing that it needs: the readers that are left will finish.

**Fix.** Each member reports for how long its unfinished reads have been arriving. From a minute on, a read that lasts longer than any before it is a gain. So the job goes on while some reader outlives all that were lost. If no reader lives long enough for a read, that record stops rising, and the job fails 110 s later. A silent store stops the clock. Such a hopeless job now fails up to one lifetime of a node later. The protocol and the record of a job have new versions.

**Not chosen.** Counting the furthest member in place of the sum fails in the same way once that member is lost.

**Test.** `slow_reads_on_sixteen_nodes_outlive_thirty_coordinators`, now with four seeds, and `a_slow_read_is_a_gain_only_while_it_lasts_longer_than_those_that_were_lost`. None of 40 seeds fails.
