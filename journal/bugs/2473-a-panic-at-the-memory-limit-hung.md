# 2473: A command hung when it panicked at its limit for metadata

Subsystem: Running and watching a cluster

**Found by** `test_a_command_limits_its_own_memory_for_metadata`, which hung in two runs.

**How it showed.** `gridshift plan` never ended, with 4 GiB in use.

**Cause.** A fill value of 4 GiB sometimes just fitted the limit. Rayon then got no stacks for its threads, and panicked. With `RUST_BACKTRACE=1` the standard hook ran out of memory while it held the lock for backtraces, which the report of that failure needs too.

**Fix.** A panic within 64 MiB of the limit aborts at once, and so gives the limit's own error.

**Test.** `test_metadata_that_leaves_no_room_for_a_thread_gives_the_same_error`.
