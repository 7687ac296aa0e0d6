# 2300: A writer that lost a race was told to delete the store

Subsystem: Updates and edits

**Found by** CI, and explained by the recorded check of the whole cluster, a02 and c25 (H2).

**How it showed.** About one of fifty simultaneous region writes to a store of xarray's failed with "claim.json is damaged", and advised `delete --force`.

**The cause.** The claim to which a writer had lost could end before it was read. The same path had more races. Python read the store, and opened it for its return value, while the next edit was half installed. An edit whose claim another had ended failed as "the result was removed". And a writer gave up after 32 lost rounds, although each had a winner.

**The fix.** A claim that is gone is a lost race. Any error while the patch is made counts only if the store is still in the state that was opened; otherwise the call tries again. Each call puts a random id in its line of `history`, by which it learns whether another has finished it, so no edit is applied twice. Only rounds without a winner count towards the 32.

**The test.** `test_a_claim_that_ends_before_it_is_read_is_a_lost_race` in `tests/faults/test_interrupted_edits.py`, and `test_an_edit_that_reads_a_half_installed_append_tries_again` in `tests/api/test_simultaneous_edits.py`.
