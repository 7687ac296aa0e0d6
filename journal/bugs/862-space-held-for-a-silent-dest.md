# 862: A job with a silent DEST held memory that others waited for

Subsystem: Scheduling and sharing a cluster

**How it showed.** A job's bucket stopped answering writes. A job on the same source, with its DEST on a healthy disk, waited 110 s for space on an idle node, until the first had failed.

**Cause.** [Preemption](../760-space-held-for-a-slow-store.md) knew a silent DEST only by an attempt that had read everything. But a leader opens its slot in DEST before anything is read, so that is where most attempts wait.

**Fix.** The coordinator notes whether the object that a silent member names lies in DEST. After 15 s such an attempt gives way to a job whose DEST is in another store.
It does not give way to one with the same store, which would only wait there too, and so put off the failure of both.

**Cost.** The job with the silent DEST fails later by the time for which it has given way.

**Test.** `test_a_job_whose_dest_is_silent_gives_its_space_to_one_that_writes_elsewhere`.

**Still open.** After 45 s of preempted silence a job keeps its space, for the reason that 760 gives: `a_job_on_a_silent_store_gives_way_until_it_fails` is an expected failure.
