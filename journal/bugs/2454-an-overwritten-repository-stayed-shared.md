# 2454: An overwritten repository stayed shared

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f04.

**How it showed.** Those with whom the old result was shared could read the new one.

**Cause.** A repository is overwritten in place, and for a claimed DEST a reader was only added.

**Fix.** An overwrite resets the folder's list as for a new result, when it is accepted. One that then fails leaves the old result private too.

**Test.** `test_an_overwritten_result_is_private_again`.

Independent testing of this fix (t05) found that the reset let in a team that `share` had shut out. It now only narrows the list.
