# 2756: C code decoded users' chunks inside the nodes

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S3 and H4.

**How it showed.** With a library that aborts in the read of one chunk, a user's job ended a node. So did a look at the map of their result on the status page.

**Cause.** Only the batches of a reader that had already crashed went to a child ([1361](../1361-decoding-in-a-child-process.md)). The leader's second look at a partly filled chunk, and the maps, never did.

**Fix.** A token's job that reads any source in a folder which some user may write decodes all its input in children. By the figures of 1361 that takes about 2.2 times the processor time, and each child's own few MB are not reserved.
The second look always uses a child, and a user's map is read in the planner's kind of subprocess, within the budget.

Archives under a grant to read alone, and the operator's jobs, are still decoded in the node: nobody whom the operator distrusts writes those, and the main job would take twice as long.
A child has the node's account. It contains a crash, and would not contain code that an exploit runs.

**Test.** `test_a_users_chunk_that_crashes_c_code_ends_no_node` and `test_the_map_of_a_users_chunk_that_crashes_c_code_ends_no_node`. The second look has no test of a crash.
