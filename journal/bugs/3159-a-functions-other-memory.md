# 3159: A function's shared memory and subprocesses had no limit

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, H5.

**How it showed.** A function with a limit of 300 MiB filled 400 MiB of shared memory, or started three programs of 150 MiB each.

**Cause.** `RLIMIT_DATA` counts the private memory of one process. A cgroup would count all, but an unprivileged node seldom may make one.

**Fix.** During a call the node adds up the anonymous and shared pages of the child and its descendants, ten times a second, and kills the group if they exceed the limit. A page that several have counts once.
A child of `vfork` shows all its parent's pages until its `exec`, which at first got a function killed that only started small programs (n53). It is left out now.
A function can pass its limit between two looks. Files that it writes to `/dev/shm` without mapping them, and a daemon that has left its parent, are not seen: this guards against accidents, and a function is no sandbox.
A function whose subprocesses need much memory must now say so with `memory=`, as its error does.

**Test.** `test_all_of_a_functions_memory_counts_against_its_limit`. It replaces an expected failure whose function could end before the first look.
`test_memory_that_no_look_shows_counts_against_the_limit` is expected to fail in each of the three ways. It stops the node to get between two looks.
