# 2212: One appended day had an update compute every year

Subsystem: Updates and edits

**Found by** independent testing of stored results, c26.

**How it showed.** With `t.where(t.time.dt.month == 7)`, or weights by the days of each month, no sub-shuffle was ever kept.

**Cause.** Such an operand is one literal for all of time, whose hash was in every recipe and version.

**Fix.** A recipe holds only the values that its sub-shuffle uses of a literal with one axis. Each recipe inflates that literal once.

**Test.** `test_an_operand_along_time_counts_only_where_it_is_used`.
