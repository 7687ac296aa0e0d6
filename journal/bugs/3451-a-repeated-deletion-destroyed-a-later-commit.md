# 3451: A repeated deletion destroyed what another program had committed since

Subsystem: Updates and edits

**Found by** independent testing of the operator's commands, r16.

**How it showed.** `delete` of a repository was killed after its first step, a colleague committed an array, and the second `delete` removed it without `--force`.

**Cause.** A tombstone ended all checks, since the head may be gone by then.

**Fix.** While the head can be read, its protection and its snapshots of other programs count. The records of expired snapshots do not, since the deletion may have removed them. A forced deletion that is killed early must be repeated with `--force`.

**Test.** `test_a_repeated_deletion_spares_what_was_committed_since`.
