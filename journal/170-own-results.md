# 170: Private results: who may read, share and delete them

Subsystem: Security, permissions and credentials

**Problem.** Nodes write as the operator's account. So a user with an account of their own could not delete a result, though errors told them to,
and with the usual umask every account could read it. Job records, the caches and the status page were private already. Results and their staging were not.
Nor was the store in `/tmp` through which a local `compute` passes its values.

## Who may read

| Option | |
|---|---|
| Give the files to the user | Only root may. |
| Have the operator set up a private folder for each user | It works, and nothing is private until somebody remembers to. |
| Serve results through the coordinator | xarray, CDO and every other reader open files. |
| **A POSIX ACL on the top folder of DEST** | Chosen. The nodes own that folder, so they need no privilege. Sharing changes one list, whatever the number of files. |

A default ACL makes all inside writable for the user. So `rm -r`, overwriting, `to_netcdf` and the cleanup of `compute` work under their account with no further code.

The client says which user id to let in, and the coordinator believes it. A user who lies gives away only their own result. The other way, a table
from tokens to accounts, is one more thing for the operator to keep right.

A late writer could have undone this: after a deletion it made DEST again, open to all, to stage a file there. A user's job now makes a missing DEST with mode 0700.

Without POSIX ACLs, as on NFSv4, the user cannot be let in alone. We considered refusing such jobs. That would stop every site that has closed its folders by other means, so the operator is told instead.

## Deleting

`rm -r` with the nodes' rights would delete what users have added, and would race with running jobs. Instead only recorded keys are deleted, through the store that follows no link.

- The claim first becomes a tombstone. Removing it first, as a wipe does, would also fence off jobs. But a killed deletion would then leave files that nobody can tell from foreign ones.
- Zarr's documents go before any chunk. Otherwise a reader, or a job with `--absent-chunks fill`, would take a deleted chunk for missing data.
- One manifest is in memory at a time, within the quota that bounds a user's forged manifests elsewhere. So `delete` cannot check first that DEST holds nothing else, as an overwrite does. It keeps such files, and says so.

**What remains.** Stores have no conditional delete. If one deletion is paused, another finishes it, and a new job publishes the same keys, the first may wake and delete up to 1,000 of them.
It looks at the claim before each batch, and one coordinator never does these things at once. `verify` finds the loss.
