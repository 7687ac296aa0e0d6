# 821: A submission that had been undone was acknowledged

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** Seed 232 of the simulation, after [662](662-a-late-taking-back.md): an acknowledged job failed with "it has ended".

**Cause.** A successor waits only briefly to see whether a record was taken back. On a flaky store it missed that, and then acknowledged the client's repeated submission as a job that it knew.

**Fix.** Before it acknowledges a repeat of an open job, the coordinator looks again, with retries, and fails the submission if it was taken back.
If DEST stays silent, or the job has already failed, the client hears of the failure from the job, as before.

**Cost.** One request to DEST for a repeated submission.

**Test.** `test_a_repeated_submission_is_not_acknowledged_if_it_was_taken_back`.
