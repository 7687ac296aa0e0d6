# 2460: `drain` reported a stalled node as gone

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's tools, f09.

**How it showed.** The node woke, joined again and went on.

**Cause.** Its absence from the members was taken for its exit.

**Fix.** `drain` ends with the check of `down`: the process or its port must be gone, or the command fails and names the node. Independent testing of the core (m03) met the same mistake without a fault: when all nodes are drained, the lease stands still while the last one saves. The check then waits for the ten minutes of a drain. A machine that accepts no connection at all still counts as gone.

**Test.** `test_drain_names_a_node_that_has_stalled`.

Independent testing of this fix (t07) found that draining the last node failed under a long `--silence`. A lost coordinator now leads to the same check.
