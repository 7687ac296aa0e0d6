# 3452: `delete` refused a repository that only Gridshift had written

Subsystem: Updates and edits

**Found by** independent testing of the operator's commands, r14.

**How it showed.** After a run, a new variable and an update, it "may hold the work of another program".

**Cause.** Any array that an update had kept counted as another program's.

**Fix.** It does not if the update's parent is an edit, or an update that has kept it too. That parent is judged by itself. Once the edit has expired, the refusal stays, since nothing then tells who added the array.

**Test.** `test_updates_that_keep_an_added_variable_need_no_force_to_be_deleted`.
