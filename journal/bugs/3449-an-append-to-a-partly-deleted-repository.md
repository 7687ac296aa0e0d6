# 3449: An append was confirmed in a repository that was partly deleted

Subsystem: Updates and edits

**Found by** independent testing of the operator's commands, r18.

**How it showed.** `delete` was killed after its first step. An append returned, and the second `delete` took it along.

**Cause.** An edit of a repository commits without a claim, and so never read the tombstone.

**Fix.** It reads the claim before it prepares its patch, and before it applies it.

**Test.** `test_a_partly_deleted_repository_is_not_changed`.
