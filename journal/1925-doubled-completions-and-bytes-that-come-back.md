# 1925: A doubled completion is in doubt, and a key does not get back what a stalled write replaces

Subsystem: Deleting and overwriting

Status: partly superseded by [1926](1926-a-completion-counts-once-its-key-shows-it.md), [1927](1927-gcs-publishes-by-renaming.md)

Supersedes "What is still assumed of a store" in [1921](1921-a-key-in-doubt-is-never-freed.md).

**The problem.** Journal 1921 left two wrong numbers as assumptions about the store, while the README said that no known bug gave one. A second reader did not agree.

| Case | The reader's verdict | Now |
|---|---|---|
| A gateway doubles a completion on S3, and one of the two stalls | The publisher can tell: the twin answers `NoSuchUpload`. But after one attempt it forgot the record. | Mended for that answer. versitygw gives another: see [1926](1926-a-completion-counts-once-its-key-shows-it.md). |
| The same on GCS | The twin succeeds, so nobody can know. Only a marker at every deleted key would stop it. That is a trade-off. | Mended in another way by [1927](1927-gcs-publishes-by-renaming.md). |
| On S3 a replacement stalls until its key has the old bytes again | The worst, since it changes a committed chunk. The guard already names the key, so refuse those bytes. | Mended. |

`dest_reuse` now scripts each case. With the two fixes switched off, the first gave "x/c/0 is of another request" and the third "x/c/0 is of another revision". Each fix has a mutant.

## A missing upload

On S3, "not found" in answer to a completion keeps the upload in its record, whatever the attempts. A failed condition does not. On GCS the same answer only means that another publisher has removed the source, so it stays as it was.

An upload that a deleter has aborted gives that answer too, and a record that is written again after it costs a needless wait. So a publisher writes the record again only to shorten it, and only if it is still there. Whoever removed it has settled its uploads.

## Bytes that come back

| Option | |
|---|---|
| Record the `ETag` that the write names | Not built. How a new upload's `ETag` follows from its bytes depends on the server. |
| **Record the checksum of the file that it replaces** | Chosen. A chunk's is in its manifest, and a document is read for it. Earlier records lack the field, and still parse. |

Every move that replaces something first reads the guards. A guarded key is never free, so a move to a free key needs no such request.
That alone would refuse an update after its commit, and an overwrite after its deletion, because those steps make the guards. So both also look beforehand, at the records that are not settled yet.
If a write begins to stall between that look and the commit, the update stays unfinished, with the same message.

**The cost.** On S3, one listing for each batch that replaces files, two more for an update or an overwrite, and reads of the documents that are replaced. That was not timed.
A guard can be needless, and refuses all the same, even the rerun of a deleted result. The message names the record, which can be removed by hand, since `delete --force` would take the result too.
The end of `update_dest` now accepts that refusal, and then deletes by force and runs again.

## Not covered

- Another program that puts the old bytes back is not stopped.
- The marker of a deletion that stalls, which gives an error and no number, stays as in [1760](1760-what-no-request-to-a-bucket-can-prevent.md).
