# 4561: The sampler of nodes waited for starved processes

Subsystem: Tests, simulation and outside checks

**Problem.** In a full run of the tests, `scratch_stays_within_its_budget` again had no case, although the record of revisions has a job that must spill. No promise was broken.

**A wrong guess** was that the job had stopped spilling. Alone, on 2, 5 and 6 nodes of the test's size, it spills 107 to 114 MB, as it did before.

**The cause.** The sampler recorded nothing for 19 s, and the job ran for 4 s within those. To find the nodes it read `/proc/PID/cmdline` of every process, which takes that process's lock on its memory map. The simulation runs at the lowest priority, and can be descheduled with that lock held.
During the same full run, 40 s of such reads waited up to 2.3 s each, and the eight slow ones that were printed were all of the simulation. Reading `/proc/PID/comm` took at most 7 ms.

**The fix.** The sampler reads the command line only of processes that are named `gridshift`. The test's workload, seed and checks are unchanged, and all checks of budgets now get more samples.
