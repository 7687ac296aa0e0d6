# 623: A failed submission did not say that its job may still run

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** If a job's record could not be saved and DEST could not be closed either, the error did not say that the job may run.

**Fix.** It says so, with the job's id. Nothing can be undone while both stores fail. Also, a resume now takes the memory for checksums one part at a time, so a forged manifest
with a huge sparse file holds up no other job's copies.

**Cost.** None.

**Test.** `test_a_failed_submission_says_so_if_it_may_still_run`.
