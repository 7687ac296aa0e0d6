# 541: A named pipe hung the operator's job

Subsystem: Security, permissions and credentials

**How it showed.** By reading, and then by its test: a named pipe in the place of metadata, a chunk or a claim held a thread for ever.

**Cause.** Only a user's job opened files without waiting. The operator's jobs read users' folders too.

**Fix.** They open without waiting too, and refuse a pipe. They still wait for a file on which another process has a lease.

**Cost.** One more `fstat` for each file that is opened.

**Test.** `test_the_operators_job_waits_for_no_pipe_of_a_users`.
