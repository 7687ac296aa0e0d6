# 501: A repeated `delete --cluster` removed the next result

Subsystem: Deleting and overwriting

**How it showed.** In [the check of the promises](../500-the-promises-checked-again.md), a coordinator was paused during `delete --cluster`. Somebody else finished the deletion and committed a new result in that DEST.
The first client then repeated its call to the next coordinator, which deleted the new result. 0.5.0 does so too.

**Cause.** The call named only DEST. Its id makes a repeat harmless at one coordinator, and the next has never seen that id. The fences of [journal 200](../200-late-deletes.md) begin only once a coordinator has read the claim.

**Fix.** The client first asks for the claim's id, and then for the deletion of that claim. A later result is refused, with status 2.

**Cost.** One more call, and a new version of the protocol.

**Test.** `test_a_delete_that_is_repeated_to_the_next_coordinator_spares_the_next_result`.
