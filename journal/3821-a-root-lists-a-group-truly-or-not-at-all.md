# 3821: A consolidated root lists a group truly, or not at all

Subsystem: Updates and edits

**Problem.** [3401](bugs/3401-a-consolidated-root-kept-old-metadata.md) had the client renew the root's copies after a job. So they were wrong whenever no client got there: after a detached update values were 160 K off, and a deleted mask opened through the root as true in every cell.

| Option | |
|---|---|
| Refuse `--detach` under a root | Leaves kills and deletions. |
| Remove the root's consolidated metadata meanwhile | Closes all siblings to readers that need it, as over HTTP. |
| Keep the group's entry, without its arrays | An empty Dataset passes for an answer. Not tried. |
| The client unlists before the job, and lists afterwards | Hides the earlier result for hours, and for good after a detached job. Kept only for tokens, whose nodes may not write outside DEST. |
| **Whoever takes the last step unlists just before it** | Chosen: the coordinator for an update, the client for an overwrite, an edit or a deletion. |

3401 rejected the coordinator because it would parse users' documents and write outside DEST. It now parses in a sandboxed subprocess, and writes only for the operator. For a token it only reads, and refuses at submission and again before the last step if the group is listed. A client touches a bucket only when the nodes say that a step is needed, since it may have no credentials.

**The note.** An unlisted group must be told from one that was never listed, also by another process after a kill. So its path goes into a field beside the copies. Readers ignore that, and a program that consolidates anew drops it.

**Siblings and nesting.** Each writer changes only its own entries, under the root's lock. Two cases needed more. An edit of a parent would have listed a child that is changing, so noted children are left out. And zarr-python opens no root that lists a child without its parent, so such a child only clears its note. An edit unlists and lists under its store's lock, or one edit could list the group in the middle of the next.

A plain run only adds files, so it unlists only copies that are already wrong, as those of a group that was removed by hand.

**Cost.** Two concurrent HEADs above DEST when a job is accepted and when it ends, and two more before an update's last step. A subprocess starts only if DEST lies in a group. A reader of the root misses the group during the last step. A root that cannot be written now stops the change, where it gave a warning.

**Tests.** `tests/results/test_groups_of_a_store.py`, `tests/security/test_groups_of_users.py`.
