# 412: After a fork, cancelling hung and jobs outlived Python

Subsystem: The Python client and the command line

**How it showed.** Beside a `multiprocessing.Pool`, `cancel()` and Ctrl-C waited for the job's end, and the job outlived a killed Python (a10, h03).

**Cause.** Python stops the engine by closing its stdin, and each fork held that pipe open too. So did a fork of a Dask worker, for its node.

**Fix.** A handler of `os.register_at_fork` points those descriptors at `/dev/null` in the child. A fork waits while a command is being started.

**Cost.** None.

**Test.** `test_a_forked_process_keeps_no_job_alive`.
