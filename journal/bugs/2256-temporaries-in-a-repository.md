# 2256: `delete` left a killed node's temporary files in a repository

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of the operator's tools (f20).

**How it showed.** `chunks/ID#N` stayed, even after `--force`.

**Cause.** Listings hide temporary files, and only the bookkeeping was swept of them.

**Fix.** A deletion removes the temporary files of a repository's own names.

**Test.** `test_delete_removes_the_temporary_files_of_killed_writers` in `tests/results/test_icechunk_upkeep.py`.
