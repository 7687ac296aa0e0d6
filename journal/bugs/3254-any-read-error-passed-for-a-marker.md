# 3254: The check of updates accepted any read error

Subsystem: Tests, simulation and outside checks

**Found by** a second reading of the tests ([2902](2902-changed-tests-of-0-8-0-read-again.md)).

**How it showed.** `each_value_is_old_or_new` would have passed a chunk that was damaged for a while.

**Cause.** Markers make readers fail during an update, and the check did not look for one.

**Fix.** A failed read passes only if DEST holds a marker at that moment.

**Test.** `test_only_a_marker_excuses_a_failed_read_of_an_update`.
