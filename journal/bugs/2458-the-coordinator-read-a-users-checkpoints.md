# 2458: The coordinator read checkpoints that a user had made

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f21.

**How it showed.** Sparse files named like indexes took a node of 56 MiB to 85 MiB.

**Cause.** A leader checked who had made the folder, and the coordinator did not.

**Fix.** The coordinator makes the same check before it reads an index.

**Test.** `test_no_node_opens_a_checkpoint_that_a_user_has_made`.
