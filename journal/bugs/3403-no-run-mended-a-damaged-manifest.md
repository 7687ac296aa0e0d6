# 3403: No run mended a damaged manifest of the right length

Subsystem: Updates and edits

**Found by** independent testing of [3002](3002-manifests-of-coordinates.md), o13.

**How it showed.** An update, and even an overwrite, shared the damaged file with their new snapshot.

**Cause.** A manifest that the tip named was checked by its length.

**Fix.** It is read, and written again unless it holds the chunks that it should. Each commit of a run thus reads the manifests that it keeps, some 30 bytes for each chunk.

**Test.** `test_a_run_mends_manifests_that_are_damaged_and_have_their_length`.
