# 2860: An overwrite named the lost manifest of a coordinate again

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of the fixes to stored results, y06.

**How it showed.** `--overwrite` succeeded, and nothing could open the repository.

**Cause.** No manifest was written that the tip listed, and a coordinate's has the same name in every run.

**Fix.** A coordinate's manifest is read first, and written again if it is gone.

**Test.** `test_an_overwrite_mends_a_repository_that_has_lost_its_manifests`.
