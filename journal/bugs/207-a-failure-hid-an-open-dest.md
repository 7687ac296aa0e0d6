# 207: A job's failure did not say that DEST could not be fenced

Subsystem: Committing and verifying Zarr results

**How it showed.** A job failed for a missing chunk while DEST gave errors. The failure named only the chunk, and another year appeared afterwards (g02).

**Cause.** The fence's error was dropped if the job had failed already.

**Fix.** It is added to the failure, at no cost.

**Test.** `test_a_failure_says_that_dest_could_not_be_fenced`.
