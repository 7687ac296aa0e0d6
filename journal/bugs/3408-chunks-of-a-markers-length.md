# 3408: Chunks of 67 bytes were not masked

Subsystem: Updates and edits

**Found by** independent testing of updates, p03.

**How it showed.** After a kill in an update's last step, xarray read old and new values side by side.

**Cause.** A marker has 67 bytes, and would pass for an uncompressed chunk of that length. So such chunks got none, compressed or not.

**Fix.** They get a marker of 68 bytes.

**Test.** `test_chunks_of_a_markers_length_are_not_seen_in_part`.
