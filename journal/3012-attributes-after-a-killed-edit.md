# 3012: A new title made a killed region write stay half written

**Found by** independent testing of edits, i09 and i08.

**How it showed.** In a store of xarray's, a killed correction was given up half way because somebody had set an attribute. In format 2, giving up also put a copy of `.zmetadata` into itself, and the store could not be opened.

**Cause.** The documents of another program's store were compared by their bytes, so the merge of [2605](2605-attributes-set-in-the-last-step.md) never ran there. And the recovery consolidated twice.

**Fix.** They are compared by their meaning, which for consolidated metadata covers every copy in it. So an attribute is merged, while a new or longer array still makes the edit give way. The edit's line of `history` stays even if the user has set or removed that attribute, since it keeps a correction from being applied twice. `.zmetadata` is never one of its own entries.

**Tests.** `test_a_killed_correction_is_finished_after_an_attribute_was_set` and the next. `test_a_correction_that_was_given_up_is_not_repeated_unasked` now writes a value, since a title no longer makes an edit give up.
