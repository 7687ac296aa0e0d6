# 456: A DEST that its user had made stayed open, and ownerless results could be deleted

Subsystem: Security, permissions and credentials

Status: partly superseded by [780](780-an-open-folder-as-dest.md)

**How it showed.** By reading: a DEST that its user had made was left open to all, and anybody with the folder's grant could delete or share a result of 0.4.0.

**Cause.** Only its owner can close a folder. And no owner was taken for any owner.

**Fix.** Nodes remove a user's empty folder that is open to all, and make it anew. A folder that is closed to others is left as its user chose. A result without an owner is changed only by the operator, or by the one user who may write there.

**Left.** Nodes cannot remove the user's folder from a sticky one, or from one that they may not write. `status` then warns the operator. Refusing would turn away a user whose granted folder is itself DEST.

**Cost.** Settings of the replaced folder, such as its striping, are lost.

**Tests.** `test_a_result_is_private_in_a_folder_that_its_user_made`, `test_a_result_without_an_owner_is_changed_only_by_the_one_user_who_may_write_there`.
