# 204: An old result that could not be removed blocked later overwrites

Subsystem: Deleting and overwriting

**How it showed.** An overwrite swapped, failed to remove the old result, exited 1, and blocked all later ones (f14).

**Cause.** It never asked whether it might remove the files, and had one name for what it was removing.

**Fix.** A folder that the user may not write is refused before the job. What still cannot be removed gets a numbered name and a warning, and later overwrites try again.

**Cost.** Without ACLs, a token's holder must `delete --cluster` before writing anew.

**Test.** `test_an_old_result_that_cannot_be_removed_stops_no_overwrite`.
