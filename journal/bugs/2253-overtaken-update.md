# 2253: An update that lost to an edit left `verify` failing

Subsystem: Committing and verifying Zarr results

**Found by** the list of known bugs (X18).

**How it showed.** An edit changed the result while an update ran. The update failed, as it should. `verify` then asked for a rerun, which was refused.

**Cause.** `verify` took the last job for one that had yet to commit.

**Fix.** An edit, and a snapshot that is refused, set the last job aside with an empty record. `verify` then judges only the branch.

**Test.** `test_a_result_verifies_after_an_edit_has_overtaken_an_update` in `tests/results/test_icechunk_upkeep.py`.
