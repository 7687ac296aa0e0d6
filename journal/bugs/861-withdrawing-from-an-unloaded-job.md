# 861: Withdrawing from a job loaded its plan beyond the quota

Subsystem: Memory and disk budgets

**How it showed.** By reading. No release has this bug.

**Cause.** A withdrawal had an [unloaded job](762-a-small-successor.md) loaded beyond the quota before it was checked who asked. One that changed nothing left the job loaded.
So any holder of a token could have had every plan loaded, one in 10 s, and taken a small coordinator past `--memory`.

**Fix.** An unloaded job keeps its subscribers, and is loaded only for a withdrawal that the caller may make. It costs nothing.

**Test.** `a_job_is_loaded_only_for_a_withdrawal_that_changes_it`.

**Still open.** One plan is loaded whatever its size: that of four million unevenly spaced steps took a successor of 40 MiB to 123 MiB. The job cannot run without its plan in memory, so the alternatives are to fail it,
or to leave it waiting for a larger coordinator that may never come. The case `one huge plan` of `test_a_small_successor_of_a_large_coordinator_stays_within_its_budget` is an expected failure.
