# 1926: A completion on S3 counts only once its key shows it

Subsystem: Deleting and overwriting

Supersedes "A missing upload" in [1925](1925-doubled-completions-and-bytes-that-come-back.md).

**How it showed.** A second reader made versitygw stall inside a completion, by a lease on its part, and let the request come again. `run --update` ended well, and one chunk kept its old values: 249.5 for 310.3.

**The wrong guess.** Journal 1925 and the simulation assumed that a repeat gets `NoSuchUpload`. Nobody had read the server. versitygw 1.8.0 answers 200 while it still works on the first request, and also for an aborted upload whose key holds any object.
Gridshift's own retry is such a repeat, so no gateway is needed. 0.6.0 had no updates, and published files of up to 5 GiB by plain copies.

| Option | |
|---|---|
| Believe a 200 only on the first attempt | Not built. A gateway's repeat looks like a first attempt. |
| Compare the `ETag`s of one listing | Not built. Another publisher's file has the same `ETag`, so a stalled upload would be forgotten. And the keys of a batch can lie far apart. |
| **Ask the key whether it has this batch's name** | Chosen. |

The publisher now uses the deleter's rule: an upload is settled if its key shows it, or if an abort finds it open. Any other stays in the record, and the file is published again by a new upload. That replaces the count of attempts and the reading of errors.
A deleter looks likewise after a marker that is to stay. Claims, tombstones and other markers were already followed by a request that notices.

**The cost** is one more HEAD for each published file, five requests for four. That was not timed.

**Tests.** `test_a_completion_that_s3_confirms_while_it_stalls_leaves_no_old_chunk` stalls the real server in a job, an update and an overwrite. The simulated S3 now gives either answer.
The mutant `deletion-ignores-a-stalled-completion` had only skipped the wait, which guards have made harmless. It now skips the guards too. The wait stays, since it spares a user markers and refusals.

**Not covered.** A large file that is staged, or written into a repository, ends with the same request, and its 200 is believed. Its name is new, so a reader finds nothing there and fails, and never finds old values.

## The second reading

The same reader then stalled the server in two more places.

- **An edit of another program's store** removed its records at its end, with the one of a stalled write. An edit back to the old values succeeded, and the stalled write then replaced them: 395.2 for 296.2. A guest now leaves guards, and waits for nothing, since it frees no key.
- **A deleter's marker** that stalls replaces the chunk of a rerun with the same bytes. The reader did not accept that as a limit, since a living deleter can tell. It is now a known issue with an expected failure.
  A guard for it was not built. Racing deleters abort each other's markers, which would look like stalls, and an overwrite would be refused after it had deleted the old result.

`dest_reuse` then broke no promise in 17,000 more runs, with seeds from 200,000.
