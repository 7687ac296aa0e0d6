# 1583: Editing a store that xarray has written

Subsystem: Updates and edits

**The problem.** Most stores that people append to were not made by Gridshift. They have no claim, so there is no revision to build on ([1582](1582-an-edit-is-a-patch-and-a-revision.md)).

| Option | |
|---|---|
| Refuse them | Safe, but it leaves out the common case. |
| Write chunks and then documents, without a record | Two appends at once put one's values under the other's labels. |
| Adopt the store as a result | It must be read whole, and `delete` would then remove another program's data. |
| **A guest claim for the length of the edit** | Chosen. Its revision 0 is just the files that are replaced. Deleting it removes only records. |

Python notes the hash of each object that it has read to make the patch, and the engine compares those under the claim. Every edit adds a line to `history`, so any two conflict at the root.

A claim that stands may be a killed edit's or a running one's, and nobody can tell. The next caller ends it either way. It writes 0 as the successor of revision 0, which aborts the edit, or finds another number, and installs that revision.

**What the test of four regions in one chunk found.** The owner of a claim that was ended cannot tell which of the two happened, since the records are gone, and it failed. It now tries again.
That is harmless for a region. An append first looks for its own line in `history`, which holds the hash of its request.
