# 824: `delete` missed a reading job that was still being recovered

Subsystem: Deleting and overwriting

**How it showed.** A second reader saw it in the code. After a takeover, `delete --cluster` removed a result that an open job reads, if that job's record was slow to load. The job then failed.

**Cause.** Only the scheduler's jobs were asked, and those that wait for memory.

**Fix.** No result is deleted until the coordinator has every open job's plan.

**Cost.** While a record cannot be read, every `delete --cluster` fails.

**Test.** `test_no_result_is_deleted_while_a_job_that_may_read_it_is_being_recovered`.
