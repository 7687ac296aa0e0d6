# 542: No handover if only the coordinator could not write a folder or delete

Subsystem: Slow, silent and unreachable stores

**How it showed.** A coordinator that alone could not write in DEST's folder failed every job. One that alone could not use a bucket failed every `delete --cluster`.

**Cause.** Journal 411 probed a folder only with a read, and only after a submission or a fence.

**Fix.** The probe asks the file system whether it may write in the nearest folder that exists. A deletion or a `share` that has failed is followed by the same probes.

**Left.** A user has two handovers in ten minutes, which an honest one can use up where nodes differ in their access.

**Cost.** A deletion that fails on a silent store is reported up to 6 s later.

**Tests.** `test_a_job_runs_though_the_coordinator_alone_may_not_write_in_dest`, `test_a_result_is_deleted_though_the_coordinator_alone_cannot_use_its_bucket`.
