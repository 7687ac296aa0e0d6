# 3153: In a sticky folder no user could overwrite their result

Subsystem: Security, permissions and credentials

**Found by** independent testing of [2750](2750-a-job-copied-a-private-result.md), y01.

**How it showed.** `--overwrite` computed everything, and then failed with "Operation not permitted".

**Cause.** The client exchanged the two folders. The nodes own both, and a sticky folder lets only an entry's owner rename it.

**Fix.** After that error the client asks the coordinator for the same rename, or for the deletion of a hidden result. The coordinator renames only between a name and its two hidden names, and only the caller's own results. The call names the claim, so repeating it does not swap them back.
The steps and their order are as before, so a killed overwrite is recovered in the same way.
If the old result is the user's own, each account moves its folder, in two steps as on NFS. Without a cluster, an overwrite of the nodes' result is refused before the job. Independent testing found both (n55).

**Test.** `test_a_user_overwrites_their_result_in_a_sticky_folder` and `test_in_a_sticky_folder_the_nodes_move_nothing_of_anothers`.
