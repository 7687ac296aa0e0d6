# 2857: Two overwrites at once in a bucket left no result

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of stored results under faults, v07.

**How it showed.** Both commands failed, the old result was deleted, and no new one came.

**Cause.** Each deleted the old result with all bookkeeping but its own staged copy, and so removed the other's.

**Fix.** An overwrite's deletion spares all staged copies. The one that gets the new claim removes those that it had listed before. No overwrite takes the claim without its files.

**Test.** `test_of_two_overwrites_that_have_both_staged_one_leaves_its_result`.
