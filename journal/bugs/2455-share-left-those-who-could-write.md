# 2455: `share` left in all who could write

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f05.

**How it showed.** It said "nobody else", while a team with a default ACL, or the group of a restored folder, still read the result.

**Cause.** Every entry with the right to write was taken for the result's user.

**Fix.** The request names the asker's account, and only that keeps its rights. If the operator asks and several accounts may write, the command fails and names them.

**Test.** `test_sharing_with_nobody_shuts_out_those_who_could_write`.

Independent testing of this fix (t06) found that the operator's `share` of an own result kept a colleague who could write. The operator now counts as its user. The operator's overwrite of a user's repository still leaves its readers, which is a known issue.
