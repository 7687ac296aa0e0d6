# 2255: `delete` removed only the records of a renamed repository

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of the operator's tools (f14).

**How it showed.** `delete out.icechunk.bak` reported success, and left all the data without its records.

**Cause.** A repository is known by its name, and `delete` lacked the check that other commands make.

**Fix.** It refuses a DEST that has a repository's bookkeeping and not its ending.

**Test.** `test_a_copy_without_the_ending_is_not_half_deleted` in `tests/results/test_icechunk_upkeep.py`.
