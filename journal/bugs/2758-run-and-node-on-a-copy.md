# 2758: `run`, and a node started by hand, on a copy of CLUSTER reached the original

Subsystem: Security, permissions and credentials

**Found by** the limits of the fix in 2472.

**How it showed.** A job that was sent to a backup of CLUSTER ran on the original, and a node that was started there joined it.

**Cause.** Only `up`, `down` and `drain` asked the coordinator for its folder. That call is too large for every client to make.

**Fix.** The lease names its folder, and a client reads the lease anyway. If that is another folder, its holder answers, and the lease here stands still, then `run`, `wait`, `cancel`, `delete`, `precompute` and `node` refuse too. `status`, `plan` and `share` still reach the original.
A client that has CLUSTER under another mount waits for one renewal of the lease.

**Test.** `test_a_copy_reaches_the_original_by_no_command` and `test_another_mount_of_cluster_is_no_copy`.
