# 2750: A job copied another user's private result

Subsystem: Security, permissions and credentials

**Found by** independent testing of suspicions, g33, and the list of known bugs, S1.

**How it showed.** Two users could write one folder. A job of one read the other's unshared result, by its name, a glob, a link or references, and could overwrite it.

**Cause.** Only the grant was checked, and the nodes' account can read every result.

**Fix.** The planner opens every source and every folder of referenced files through one wrapper of its stores. That refuses a place in a result whose claim names another user, unless the result is shared or lies under a grant to read. What a client will replace gets the same check.
A check of the finished plan was not chosen, since planning errors quote names and labels. It costs two lookups for each folder of a path.

A token is tied to no account, and a client can name any. So naming the owner's account opens no folder that the nodes have made, but a result that is shared with one account can be read by a co-writer who names that one, and one that is shared with a group by all co-writers. Refusing those would have broken teams' folders. A user who may rename others' folders can also put one in the place of a source that has been planned.

**Test.** `test_in_a_common_folder_no_job_copies_another_users_private_result`, and the three tests after it.

Independent testing of this fix found that repeating a repository's last request opened its history (y02), and that the operator's closed results were exempt (y03). Both are refused now.
Whoever repeats the request of plain Zarr still becomes its reader, also of later updates. The manual had advised a sticky folder, in which no user can overwrite plain Zarr (y01). That advice is gone, and both stay as expected failures.
