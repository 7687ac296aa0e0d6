# 2855: Two known bugs that have no fix

Subsystem: Committing and verifying Zarr results

**Found by** the list of known bugs: L6 with g35, and L14.

## Icechunk's own package in a folder (L6)

That package reads `repo`, copies it to `overwritten/`, and renames its own file over it. A call that stalled after its read, and one that began after Gridshift's commit, make the same system calls with the same names from there on.
So no state of the folder lets the second succeed and the first fail, and the read leaves no trace that Gridshift could wait for.

| Tried or weighed | Outcome |
|---|---|
| The package's setting for conditional writes | Every write in a folder fails. |
| Keeping the repository read-only between Gridshift's turns | Stops both calls. Every program that tags, commits or expires, as the manual of 0.7.0 advises, would fail. |
| Receipts ([2268](2268-displaced-commits.md)) | Kept. The displaced snapshot's files stay, `verify` fails, and the next write puts it back. |

## A killed overwrite (L14)

A bucket cannot replace many keys in one step. A reader must therefore find a mixture or nothing for a while, and Gridshift chooses nothing.
No data is lost. The old result is deleted only when the new one is complete beside it, and the same command finishes the swap without computing again.
On NFS, which cannot exchange two folders, both results are whole under their hidden names. Two overwrites at once are [2857](2857-two-overwrites-left-no-result.md).
