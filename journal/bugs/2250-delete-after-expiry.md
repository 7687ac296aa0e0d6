# 2250: After an expiry, `delete` destroyed other programs' arrays

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside formats, and independent testing of stored results (c05, g12).

**How it showed.** xarray added an array to a repository, an update kept it, and `expire_snapshots` ran. `delete` then removed it all without `--force`. It also removed read-only repositories.

**Cause.** Foreign work was known only by the snapshots that the head still lists.

**Fix.** `delete` also refuses if a run has kept anything of others, or if an expired ancestor was not Gridshift's. Icechunk keeps the ids of those, and only Gridshift names a file in `overwritten/` after a snapshot, so this holds for repositories of 0.7.0. It costs one listing after an expiry. If Icechunk 2.0.6 or older has expired the parent of an edit, nothing is known, and `--force` is needed.

**Test.** `test_delete_spares_the_work_of_others_after_expiry` and `test_a_protected_repository_is_deleted_only_by_force` in `tests/results/test_icechunk_upkeep.py`.
