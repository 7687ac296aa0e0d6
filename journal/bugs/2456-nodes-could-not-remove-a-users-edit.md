# 2456: The nodes could not remove what a user had appended

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f08.

**How it showed.** `delete --cluster` failed half way with "Permission denied", for good.

**Cause.** The default ACL of a result named the user, but not the nodes, and an edit makes its folders as the user.

**Fix.** It names both. A result that 0.7.0 began keeps its list, and is deleted from the user's own account.

**Test.** `test_the_nodes_may_remove_what_a_user_makes_in_their_result`.
