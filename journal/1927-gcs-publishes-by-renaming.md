# 1927: GCS publishes by renaming

Subsystem: Deleting and overwriting

Supersedes what [1921](1921-a-key-in-doubt-is-never-freed.md) says of GCS, and corrects [1760](1760-what-no-request-to-a-bucket-can-prevent.md).

**The problem.** A gateway doubles a copy. One twin succeeds, so nothing records the other, which has read its source and stalls. After a deletion its key is free again, and xarray reads its file as a chunk of the next, unfinished result.
Three journals took that for a trade-off, since all looked only at the XML API.

**What GCS documents.** What I could read of its [page on preconditions](https://cloud.google.com/storage/docs/request-preconditions) does not say when a copy tests its source, so the simulated stall cannot be ruled out.
But [`objects.move`](https://cloud.google.com/storage/docs/json_api/v1/objects/move) of the JSON API is one atomic transaction that deletes the source and creates the target. It takes a generation for each, and needs no permission that a job lacked.
It once needed a hierarchical namespace, and [no longer does](https://github.com/googleapis/google-cloud-go/pull/12661).

| Option | |
|---|---|
| Pin the source's generation | It was pinned already. The twin has passed that test. |
| Withhold a result at a DEST that was used before | Not built. Every deletion must leave a file, and a stalled document finds its key free for the whole job. |
| Other keys for each result | Not built. Zarr fixes the documents' keys, and has only a few forms of a chunk's. |
| Leave a marker at every deleted key | Not built. It would work, but no deletion would remove any object, and every uncommitted chunk of the next result would give an error. |
| Copy to a private name, and rename that | Not built. It is one more write for each file, and one more thing for a deleter to revoke. |
| **Rename the staged object** | Chosen. |

Of two twins only one finds the source. A deleter removes the staging before it looks at any key, so a rename has either happened by then, or never will. That is the argument of a file system, and has no clock.
So GCS no longer has records of uploads, guards or markers, and `delete` leaves nothing there again. Each batch saves the two round trips of its record, and each file the delete of its source. That was not timed.

A rename keeps the metadata, so a file gets its checksum when it is staged. Moves between private names remain copies: an overwrite must keep its source, and a streamed file learns its checksum last.

**Tests.** The expected failure of `dest_reuse` passes, and the mutant `gcs-publishes-by-copying` brings it back. The simulated GCS now repeats the writes that stall, which it was spared before.
`no_write_that_stalls_for_hours_reaches_a_later_result` wants over 100 runs with a guard. Without GCS its 400 seeds had 45, so it runs 1,400, and demands that GCS leaves no marker.

**Not covered.** Real GCS has not been tried, and fake-gcs-server 1.56.1 lacks the request, so only our own model has answered it. An endpoint without it fails the job with a message that names it. Falling back to a copy would bring the wrong number back in silence.
