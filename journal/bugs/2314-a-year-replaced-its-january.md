# 2314: A yearly maximum was stored as January's

Subsystem: Updates and edits

**Found by** independent testing with real files, h04.

**How it showed.** Both have the label 1 January. The store's bounds were rewritten too.

**The cause.** Bounds counted as an auxiliary coordinate.

**The fix.** Bounds are compared, under whatever name. If the store has none, the new cells may cover none of its other labels.

**The test.** `test_a_year_does_not_replace_its_january` in `tests/api/test_edit_meaning.py`.
