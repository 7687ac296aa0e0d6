# 416: A cancel did not stop the work on a long rolling window

Subsystem: Memory and disk budgets

**How it showed.** After a cancel, a node went on for 199 s with a median in a long window, and kept its memory and spill (h16).

**Cause.** A shard is finished in one blocking call, which never looked whether its attempt had ended.

**Fix.** `Cancellation` is checked between tiles, between the groups of a window, and between the series of a rolling window or a bootstrap.

**Cost.** One check at each of those steps.

**Test.** `test_a_cancel_frees_a_node_that_is_finishing_a_long_window`.
