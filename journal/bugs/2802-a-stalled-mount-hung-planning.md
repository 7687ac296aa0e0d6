# 2802: A stalled mount hung the planning of a command

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the design review, by reading (H3).

**How it showed.** With reads that never return, `compute` was still waiting after four minutes, on Zarr and on both kinds of NetCDF.

**Cause.** Nodes read metadata in a subprocess, which has a timeout. Commands read it in their own process, which had none.

**Fix.** While a command reads metadata, a thread ends it with an error if no other thread has run for 110 s. A source on tape that takes longer to give its first byte now fails once, as it would in a job.

**Not chosen.** Watching requests misses the first `stat` of a source, and whatever a library does by itself.

**Test.** `test_a_mount_that_hangs_fails_the_planning_of_commands_and_of_python`.
