# 2318: A count that several statistics share went stale, or refused their rewriting

Subsystem: Updates and edits

**Found by** independent testing of stored results, c29 and c14.

**How it showed.** A new `t_mean` stood beside the old `t_count`. And `mode="a"` with all statistics compared the count before it was computed.

**The cause.** A count was known only by the name `NAME_count`.

**The fix.** See [2311](2311-equal-written-or-refused.md). It is found by `ancillary_variables`.

**The test.** `test_a_count_that_statistics_share_changes_only_with_all_of_them` in `tests/api/test_edit_meaning.py`.
