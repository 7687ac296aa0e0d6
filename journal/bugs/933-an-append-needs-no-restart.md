# 933: Repeated appends to a source failed a running job

Subsystem: Sources that change, resuming and upgrades

**How it showed.** Each append to a partly filled chunk restarted the running sub-shuffle, and the fourth restart ended the job ([720](../720-appends-to-a-partly-filled-chunk.md)).

**Cause.** Only a committed sub-shuffle was compared by its values. Restarts without a charge would never end on a source that grows faster than one attempt reads it.

**Fix.** The leader reads the partly filled inputs again, and commits with their new versions if the elements' hash is the readers'. Readers also add up what takes those inputs' versions out of a receipt, so the seal still
counts each piece once, and still checks the version of every other input. The same holds if readers began before their leader first looked. Only an append that comes with a correction starts the sub-shuffle again.

**Cost.** 8 bytes in each block's header, and after an append one more read of those chunks by the leader.

**Test.** `test_an_append_during_each_attempt`.
