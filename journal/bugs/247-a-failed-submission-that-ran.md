# 247: A submission that had failed ran after a restart

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [662](662-a-late-taking-back.md)

**How it showed.** One broken listing of the leases gave status 1, and after the next restart the job ran (g01).

**Cause.** The record was saved first, and a failure after that neither removed it nor fenced DEST.

**Fix.** The listing is repeated until it answers, or the lease is lost. If the save itself fails, the record may be there all the same, so the job's claim is closed and the record is removed.

**Cost.** None.

**Test.** `test_a_submission_survives_a_failed_request_after_its_record_is_saved` and `test_a_submission_that_has_failed_never_runs`.

**A bug of the fix.** If the coordinator died after it had closed the claim, the client's repeated submission got that closed claim, and its job failed
(seed 135 of `random_formulas_keep_every_promise`, and 7099 with local caches). A job whose own claim is the latest, and was taken back, now takes the next generation. One that has ended keeps its closed claim.

**Another.** A late removal could strike the record of the repeated submission, so the record now stays ([662](662-a-late-taking-back.md)).
