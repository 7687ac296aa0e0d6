# 3601: A plain run of another request replaced a result of 0.7.0

Subsystem: Sources that change, resuming and upgrades

**Found by** independent testing of upgrades, r01.

**How it showed.** A result with a `doi` from `assign_attrs` lost it, and one of `isel(lat=0)` gained a dimension.

**Cause.** A rerun recognises such a result by its description ([2200](2200-two-versions-of-a-result.md)), which leaves out global attributes and whether a selection drops its dimension.

**Fix.** The rerun must also write every attribute that the earlier job wrote, but for `history`. The result's record has a hash of each, and a dropped dimension shows in `coordinates`. A request that only adds attributes still counts as a rerun. So can one that keeps or drops a dimension of length 1, as independent testing showed (t04). The values are the same, and that stays open: to demand equal attributes would refuse sound reruns wherever this release adds one. If this release writes an attribute differently, the rerun asks for `--update`.

**Test.** `test_a_result_is_computed_again_only_by_its_own_request`, on results of 0.7.0.
