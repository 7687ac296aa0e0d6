# 206: `delete` failed on a full volume

Subsystem: Deleting and overwriting

**How it showed.** `delete` failed for lack of space (h12).

**Cause.** It begins by writing a tombstone.

**Fix.** If that fails, the claim's file is lengthened by a hole of one byte, which takes no space and marks it as deleted. If no trash folder ([200](../200-late-deletes.md)) can be made, the folder of generations becomes one.

**Cost.** Older versions take such a claim for damaged. A copy-on-write file system that is wholly full may refuse even this.

**Test.** `test_a_result_is_deleted_from_a_full_volume`.
