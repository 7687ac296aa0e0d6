# 950: Planning timed out on a coordinator that alone could not read the source

Subsystem: Slow, silent and unreachable stores

**How it showed.** A store answered the coordinator's small requests, and never its large ones. Every new job failed with "cannot plan … timed out", though other nodes could read the store.
So did a job on many files, if only the coordinator could not list them.

**Cause.** A coordinator [hands over](../411-handing-over.md) if it alone fails a probe of the object that its error names. A planner that is killed after a minute named none, and no probe made a listing.

**Fix.** A subprocess runs under a `StoreWatch`, which now sees the reads that zarrs makes of coordinates too. After half a minute a thread writes the awaited object to stderr each second, and the parent puts the last one into the error.
A thread is needed since a read of a file blocks the runtime. A new probe lists one page of a folder. It is made for a glob, and for a source that the error names, since other sources may be closed to listing.
The probe of a bucket's writes now sends 16 KiB, where it sent nothing.

**Cost.** Such a job is accepted after about 70 s. Each subprocess has one more thread, with 64 KiB of stack. The protocol changes.

**Tests.** `test_a_job_runs_though_the_coordinator_alone_gets_no_answer_for_chunks`, `test_a_job_runs_though_the_coordinator_alone_cannot_list_its_files`.
