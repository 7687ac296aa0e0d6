# 921: An overwrite compares every chunk of a web source with DEST

Subsystem: Deleting and overwriting

**How it showed.** An overwrite destroyed a chunk of its input to which a web server had a link, past the first 64 chunks of another Zarr array ([881](881-dates-on-the-web.md)), or past the first behind a changed xarray object.

**Cause.** Only those were compared with DEST's files.

**Fix.** All are. The planner takes the chunks of the selection in batches, so its memory does not grow with them. Python names every chunk of the array, since it cannot tell which ones an object reads.
Nothing is asked of the server if the places to be replaced hold no file.

Comparing after the job would need the same requests, since the nodes keep no digest of what they read, and would refuse only once the work is done.

**Cost.** One request for each chunk, 32 at a time, before an overwrite of an existing result begins. Deleting DEST first avoids that. [927](927-the-web-in-rounds.md) keeps it within the planner's limits.

**Test.** `test_no_chunk_that_the_web_shows_late_in_an_array_is_overwritten`.
