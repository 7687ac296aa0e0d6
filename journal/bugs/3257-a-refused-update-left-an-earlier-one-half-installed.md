# 3257: A refused update left an earlier one half installed

Subsystem: Updates and edits

**Found by** independent testing of edits and updates, i14.

**How it showed.** An update was killed in its last step, and the source then lost a step. Every rerun was refused, the result stayed unreadable, and the advised overwrite would have dropped that step.

**Cause.** A committed update was installed when the next one claimed DEST, which comes after the check for losses.

**Fix.** `run --update` installs a committed update of plain Zarr also when it is refused. With a token it does not, since that cluster finishes its own jobs.

**Test.** `test_a_killed_update_is_finished_although_its_rerun_is_refused`. `test_it_is_finished_appended_to_and_deleted` asked that a refused update changes no file. For a half-installed result of 0.7.0 it now asks for the whole new values.
