# 2850: A paused publisher could put an old chunk back

Subsystem: Committing and verifying Zarr results

**Found by** the list of known bugs, L21.

**How it showed.** A publisher was paused just before it renamed a chunk of an update. Another finished that update, and a later one replaced the chunk. A write that had hung then staged the old file again, and the publisher woke and renamed it over the new chunk.

**Cause.** A rename has no condition, and the publisher had looked for a successor only before its first move.

**Fix.** Each replacing rename opens its staging folder, and then looks for the successor's record. If it is paused before that, it sees the record. If after, it holds a folder that has been removed, in which nothing can be staged. That costs one `stat` for each file of an update.

**Test.** `a_publisher_that_sleeps_through_an_update_puts_no_old_chunk_back` pauses the publisher at every request.
