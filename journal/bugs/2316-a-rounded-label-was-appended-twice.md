# 2316: A label that the store rounds was appended twice

Subsystem: Updates and edits

**Found by** independent testing with real files, h05.

**How it showed.** 2020.1 in float64 could be appended to labels of float32 again and again.

**The cause.** Labels were compared before they were rounded.

**The fix.** They are compared as the store will hold them.

**The test.** `test_a_label_that_the_store_rounds_is_appended_once` in `tests/api/test_edit_meaning.py`.
