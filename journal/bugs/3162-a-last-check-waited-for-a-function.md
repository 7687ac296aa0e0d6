# 3162: A complete job never ended beside a waiting function

Subsystem: Security, permissions and credentials

**Found by** `test_a_waiting_function_stops_no_other_job_and_ends_with_its_own`, which hung whenever it ran within ten seconds of writing its source.

**How it showed.** On a node of one thread, a job showed "2 of 2 sub-shuffles committed" for as long as another job's function waited.

**Cause.** The last check of a recent source hashes its files, and needs a core. It asked with the best priority that a job can have, which the first job in the queue has too. An equal one takes over no core.

**Fix.** The check goes before every job, like the node's own work.

**Test.** The same one, whose source now always counts as recent.
