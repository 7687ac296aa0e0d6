# 3258: An amended snapshot ended the updates of a repository

Subsystem: Updates and edits

**Found by** independent testing of edits and updates, i15.

**How it showed.** After a title was set with Icechunk's `amend`, `verify` failed and every update was refused.

**Cause.** `amend` takes the run's snapshot out of the history, so the run before it was taken for the last.

**Fix.** The search follows the amendments in the head's log of operations to the copy that each run keeps. That log holds the last 1,000 operations. An older amendment, or one of a run of 0.7.0, is still refused, with nothing lost.

**Test.** `test_a_title_that_is_amended_into_a_run_is_kept`.
