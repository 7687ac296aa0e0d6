# 544: A job that a fork had submitted lost its temporary source

Subsystem: The Python client and the command line

**How it showed.** A fork submitted a job on the copy of an xarray object. It failed once the parent had ended.

**Cause.** The parent looked only at the jobs in its own memory (journal 413).

**Fix.** It also reads the lock file, in which a fork notes its jobs.

**Cost.** None.

**Test.** `test_a_job_that_a_fork_has_submitted_keeps_the_copy_too`.
