# 3902: Three leaks became refusals

Subsystem: Security, permissions and credentials

Each was a known issue with a test that was expected to fail. Each had stayed because the fix refuses something that worked.

| The leak | The refusal | What settles it |
|---|---|---|
| Without POSIX ACLs, every account could read a user's result. Only the operator's `status` said so. | A token's DEST on such a file system, also for an update of an earlier result. | `allow --write FOLDER --not-private` |
| A former member of a group could use a kept pass on a result that the nodes may not write ([3560](bugs/3560-a-kept-pass-outlived-its-group.md)). | A group's result whose pass has expired, and cannot be drawn anew. | `allow --read` |
| The answer to a path told whether a name in a closed folder is a link to an allowed one ([3568](bugs/3568-two-open-bugs-of-nodes.md)). | A link counts as a name that does not exist, unless its folder is granted to that user, or all accounts can enter it and each folder above it. | The real path |

**Weighed and dropped.**

- Accepting a DEST without ACLs whose mode bits look closed, as the earlier warning did. On NFSv4 those bits do not show the inherited entries, so that was a guess.
- Looking only at the link's own folder. An open folder inside a closed one would still have told its names.
- Following links in the folders on the way to a grant. A closed project folder above the grant is just what must stay closed.

Buckets are unchanged: only their policy decides. The warning in `status` is gone, since the operator has now said so in the grant.

**Tests.** In `tests/security/test_own_results.py`, with accounts of their own and a ramfs.
