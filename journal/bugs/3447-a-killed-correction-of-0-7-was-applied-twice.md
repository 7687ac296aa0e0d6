# 3447: A correction that was killed under 0.7.0 was applied twice

Subsystem: Updates and edits

**Found by** independent testing of the upgrade, r04.

**How it showed.** `t + 1` in place was killed after its commit. Its repetition under 0.8.0 finished it, and added 1 again. An append without labels would be made twice too.

**Cause.** A repetition is known by its mark ([2330](2330-each-edit-is-reported-by-one-call.md)), and 0.7.0 leaves none. Its hash of the request is of another plan's text.

**Fix.** Whoever finishes such an edit marks it as doubtful, by its region. The next correction in place of that region, or append without labels of that length, is refused once, and says that a call like it has been applied.

**Test.** `test_a_killed_edit_of_0_7_is_not_repeated_unasked`.
