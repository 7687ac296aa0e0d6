# 413: Temporary stores were removed too early, or never

Subsystem: The Python client and the command line

**How it showed.** A submitted job failed once Python had ended, if its source was the copy of an xarray object (h04). A Python that was killed left its hidden stores for ever (h13).

**Cause.** Only Python's exit handler knew of such a store, and it knew of no job.

**Fix.** A lock file beside the store names the machine and the submitted jobs that read it. At exit, a store whose job may be open is kept, with a warning.
The next temporary store in that folder removes those that are unlocked and whose jobs have ended. It takes only its own account's and its own machine's, since not all mounts share locks.
A fork removes none of its parent's.

**Cost.** Python's exit asks for the status of such jobs, for 2 s at most each. A store in a bucket has no lock, so one that is kept or left there must be removed by hand.

**Tests.** `test_python_process.py`.
