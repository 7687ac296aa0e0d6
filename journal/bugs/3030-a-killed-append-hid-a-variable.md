# 3030: Finishing a killed append hid a variable that xarray had added

Subsystem: Updates and edits

**Found by** independent testing of edits, o16.

**How it showed.** An append to a result was killed in its last step, and xarray then added a variable. The next call finished the append, and the variable was gone from the consolidated metadata. Without that metadata the store no longer opened, since the variable had the old length. A region write hid a variable too.

**Cause.** A result's root counts as unchanged if it has true copies of the result's own documents, whatever else it lists. The merge of [2605](2605-attributes-set-in-the-last-step.md) carries over only attributes.

**Fix.** A killed edit is given up if the consolidated metadata lists an array or a group that its own does not. One that was there before the edit is in both, and changes nothing. The result then becomes an ordinary Zarr store, as after any other program's write. It costs two reads in the recovery.

**What stays.** An update cannot be given up, so finishing a killed one still hides such a variable. Its files stay. `test_a_killed_update_hides_no_added_variable` is expected to fail. Carrying the copy over would mend that for a map, and would make the result unreadable for a variable along time.
In format 2, a variable that was added without consolidating is not noticed, and keeps the old length beside a finished append. `test_a_killed_append_is_not_finished_past_an_unconsolidated_variable` is expected to fail.

**Tests.** `test_a_killed_edit_of_a_result_hides_no_added_variable` and `test_a_variable_that_was_added_before_a_killed_region_leaves_the_result_ours`.
