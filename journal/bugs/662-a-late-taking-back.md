# 662: Undoing a failed submission removed the record of its repeat

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** A second reader of [247](247-a-failed-submission-that-ran.md) held a coordinator's removal of a record until the client had submitted the job again to its successor.

**Cause.** A repeated submission has the same id, and the removal went by that id.

**Fix.** A job's records are removed only once its ending is recorded, after which no job gets that id. Taking back only closes the claim. A coordinator that finds such a record sees in DEST that it was
taken back, and does not run it. Once another job has come to that DEST, it is recovered, fails on the fence, and is removed like any other. The closing itself can still come late: [872](872-a-late-closing.md).

**Cost.** One more request for each job at a takeover. A failed save leaves up to two small files in CLUSTER. If DEST cannot be closed either, or the job is a `--sink`, a record that did arrive runs later, and the error says so.

**Tests.** `test_a_taking_back_sends_nothing_that_could_strike_the_repeated_submission`, `test_the_record_of_a_submission_that_was_taken_back_is_no_job`.
