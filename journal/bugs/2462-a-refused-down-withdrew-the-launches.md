# 2462: A refused `down` withdrew the launches

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's tools, f11.

**How it showed.** `down` of another version was refused, and no node of that cluster could be restarted afterwards.

**Cause.** It deleted the launch records before it had looked at the cluster.

**Fix.** It checks the lease's version first.

**Test.** `test_down_leaves_the_launches_of_another_version`.
