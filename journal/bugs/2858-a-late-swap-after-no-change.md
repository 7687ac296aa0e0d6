# 2858: A late swap replaced an update that had made no snapshot

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of stored results under faults, v08.

**How it showed.** An update was killed while its swap of the head was on its way. The next update restored the first request, and succeeded without a commit. Then the swap arrived.

**Cause.** Only a change of the head stops a swap that has been sent.

**Fix.** A run that changes nothing revokes earlier swaps. In a folder it removes the staged heads. In a bucket it writes the same head with another writer's name in its header, which is one more request.

**Test.** `test_a_late_swap_does_not_undo_an_update_that_changed_nothing`.
