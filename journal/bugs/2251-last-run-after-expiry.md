# 2251: After an expiry, a sound repository failed `verify` and refused updates

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside formats, and independent testing of stored results (c10).

**How it showed.** If the newest snapshot was an edit or a foreign commit, `expire_snapshots` dropped the last run. `verify` said "not published", and an update "no run has written /".

**Cause.** The last run was looked for only in the head's history.

**Fix.** Each run leaves a copy of its snapshot and a digest of each coordinate among the bookkeeping, which costs a few small writes. The ids of the expired ancestors say which copy counts, so `reset_branch` is followed. One pointer to the last run would not follow it, and the repository's own metadata can be replaced by its user. For a run of 0.7.0 the expired snapshot's file is read. If that has been collected too, `verify` checks that the branch names the job's chunks, and an update is still refused.

**Test.** `test_an_edited_result_verifies_and_is_deleted_after_expiry` and `test_an_update_keeps_the_work_of_others_after_expiry` in `tests/results/test_icechunk_upkeep.py`.
