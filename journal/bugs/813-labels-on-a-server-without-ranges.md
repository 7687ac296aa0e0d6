# 813: Labels could not be read from a web server without range requests

Subsystem: Zarr, codecs and CF conventions

**How it showed.** On Python's `http.server`, a sound Zarr store was called corrupt if its last chunk of `time` was partly filled.

**Cause.** zarrs asks for a range of a chunk that it needs only in part, and reports the store's failure as the codec's.

**Fix.** After such a failure the chunks are read whole. A failure of that request is the store's, and is retried.

**Cost.** One request in vain for each read of those labels from such a server.

**Test.** `test_a_partly_filled_chunk_of_labels_needs_no_ranges`.
