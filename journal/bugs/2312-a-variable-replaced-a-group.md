# 2312: A new variable destroyed the group of its name

Subsystem: Updates and edits

**Found by** independent testing of stored results, c20.

**How it showed.** `mode="a"` turned the group's document into an array's.

**The cause.** Only the root's arrays counted as taken names.

**The fix.** A name that has a document is refused. So is a variable beside the groups of a result, which would hide them from `gridshift.open`.

**The test.** `test_a_variable_does_not_replace_a_group` in `tests/api/test_edit_meaning.py`.
