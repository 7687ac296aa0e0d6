# 2761: `up --on slurm` counted another launch's nodes

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w02.

**How it showed.** It reported its nodes as ready while its job was in the queue.

**Cause.** Any node that had joined since the command began was taken for its own.

**Fix.** Nodes that have joined while its job is still pending do not count. Two jobs that start at the same moment can still count each other's, some seconds early. Telling those apart would need the launch in each node's status.

**Test.** `test_a_queued_launch_does_not_take_anothers_nodes_for_its_own`.
