# 2608: An outage at its end had a correction in place applied twice

Subsystem: Updates and edits

**Found by** independent testing of stored results, v03.

**How it showed.** `t + 1` failed with the advice to run it again, and the store then held `t + 2`.

**Cause.** The small edit that takes the mark ([2330](2330-each-edit-is-reported-by-one-call.md)) had committed, so the call counted as reported.

**Fix.** A failure after the values are in says so, and not to repeat the call. Whoever finishes such a small edit marks its call as doubtful, and an equal call is then refused once. A kill between the last write and the return leaves the store as a call that returned does, so no rule can tell those two apart.

**Test.** `test_a_correction_that_is_killed_as_it_reports_is_not_repeated_unasked` and `test_an_outage_after_a_correction_does_not_ask_for_its_repetition`.
