# 2252: Commits ignored Icechunk's write protection

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside formats (g14).

**How it showed.** With the flag `commit` off, an update and a region write moved `main`.

**Cause.** Only the status was read.

**Fix.** Every commit compares its nodes with its parent's, and needs the flags that Icechunk would need. `commit` is checked before anything is computed, and the finer flags only at the end.

**Test.** `test_a_change_that_the_owner_has_turned_off_is_refused` in `tests/results/test_icechunk_upkeep.py`.
