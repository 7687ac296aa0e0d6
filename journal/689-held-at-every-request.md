# 689: A delete and an overwrite, paused at each of their requests

Subsystem: Deleting and overwriting

Kind: measurement

**What was tried.** A `delete` or an overwrite of a small result was held at one request, before the store saw it or before its answer came back. On a file system it was held before each system call.
Meanwhile another process deleted the result and ran another request, without `--force`, or a user deleted it and wrote their own files at its keys.

| Trials | `delete` | Overwrite | Left out |
|---|---|---|---|
| versitygw | 232 | 618 | An overwrite's first 97 requests, up to its job's end. With a user's files, also its last 51, which delete the hidden folder. |
| Azurite | 322 | 296 | An overwrite's requests to its hidden folder. It met a new result only before a request, and a user's files only before an answer. |
| File system | 810 | 837 | |

No committed result was harmed, and no user's file was lost. The overwrites in buckets ran with the fix of [688](bugs/688-other-data-in-the-old-results-place.md), whose bug was found by reading. Two overwrites at once were not tried again ([600](bugs/600-a-closed-hidden-folder.md)).

**Also found.** On Azure, a `delete` that met a pending upload ended with status 2, although it had marked the result as deleted ([690](bugs/690-a-delete-that-has-begun.md)).
A job looks for other data just before it claims DEST, and replaces what another program writes at its keys after that ([691](bugs/691-files-that-come-while-a-job-runs.md)).

**Why no overwrite succeeds while a copy is on its way** (g03). A copy that is held before the store, and one that has opened its source, leave the same bucket. The second replaces a chunk of the new result ([882](bugs/882-a-copy-that-ends-late.md)).
Only other keys for the new chunks would be safe, which changes a result's layout. So the overwrite is refused, the old result stays whole, and the same command works once the paused node has woken.
