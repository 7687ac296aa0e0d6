# 2800: A hung scratch disk kept the leader from its cores

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of 0.7.0, k01.

**How it showed.** With one hung scratch disk among three nodes, 7 of 14 runs never ended. One sub-shuffle had been read and staged, and stayed in its commit.

**Cause.** The sick node's member reported the fault, and the others took its shards. But its tasks lived on, waiting for hung threads, and held all of the node's CPU permits. If that node also led, and the input had changed recently, the leader needed a permit to hash the input. Permits are taken over only between jobs, so it waited for ever.

**Fix.** A member whose scratch disk begins to hang ends its reader and its owner, which frees all that their tasks hold, and goes on reporting. It no longer comes back in that attempt if the disk answers after more than 40 s.

**Test.** `test_a_leader_whose_scratch_disk_hangs_still_commits`, which failed in 3 of 3 runs before.
