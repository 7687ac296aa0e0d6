# 543: A panic in reading a claim ended the coordinator

Subsystem: Security, permissions and credentials

**How it showed.** A test injected a panic into the read of a claim, and the node aborted. No file is known that causes one.

**Cause.** The library read DEST's records on a thread of its own, which is outside the caller's panic boundary.

**Fix.** They are read on a thread that inherits the boundary.

**Cost.** None.

**Test.** `test_a_panic_in_the_coordinator_fails_only_the_request`.
