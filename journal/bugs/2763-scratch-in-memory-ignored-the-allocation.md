# 2763: Scratch on a tmpfs ignored the Slurm job's memory

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w03.

**How it showed.** In a job of 1,000 MiB, a node got 700 MiB of memory and tens of GiB of scratch in memory.

**Cause.** Only the memory budget was lowered to the allocation.

**Fix.** Such scratch gets at most half of the node's share, and comes out of it.

**Test.** `scratch_in_memory_comes_out_of_the_jobs_memory`.
