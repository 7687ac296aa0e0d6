# 3255: A stalled node went on after `down`

Subsystem: Running and watching a cluster

**Found by** independent testing of a shared cluster under faults, j04.

**How it showed.** With the coordinator gone and another node paused, `down` reported 0 nodes stopped. The node woke, took over, and committed the open job.

**Cause.** Only a coordinator recorded a shutdown in the lease.

**Fix.** `down` itself creates the next lease, as shut down, if no node renews the last one. Every node that wakes then leaves. The command fails if a node that the lease names has stalled. It now needs to write to CLUSTER.

**Test.** `test_a_node_that_stalls_through_a_down_without_a_coordinator_leaves`.
