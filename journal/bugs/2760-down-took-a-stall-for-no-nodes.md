# 2760: `down` succeeded while all nodes were stalled

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w06.

**How it showed.** It printed "0 nodes stopped". The node woke, and went on.

**Cause.** A lease that nobody renewed counted as that of a dead cluster.

**Fix.** `down` fails if the holder's port accepts a connection and answers nothing. A machine that accepts no connection still counts as gone, since a dead one looks the same.

**Test.** `test_down_fails_while_the_only_node_is_stalled`.
