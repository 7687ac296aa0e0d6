# 3031: A killed region write was given up half way

Subsystem: Updates and edits

**Found by** independent testing of edits, i09 and o11.

**How it showed.** A region write was killed, and somebody set the store's title or appended to it with xarray. After the next call some chunks were new and others old, and the store read without an error.

**Cause.** The edit was given up for the changed document, and only the chunks that it had [masked](2602-old-and-new-chunks-side-by-side.md) so far got their new values.

**Fix.** Chunks and documents are decided apart. If some of the edit's chunks are masked, and all others are still as it found them, the masking is completed before the edit is given up, so all chunks get their new values. No document is merged, which is what failed in [3012](3012-attributes-after-a-killed-edit.md). It costs one more look at each chunk in that recovery.

**What stays.** The edit still counts as given up. So the repetition of a correction in place is refused once, and asks the user to check the values, which are all old or all new. `test_a_killed_correction_is_finished_after_an_attribute_was_set` is still expected to fail.
If another program has written one of the region's own chunks, the edit gives way as before, since that program may also have written old values again on purpose. `test_a_killed_region_is_whole_beside_a_chunk_of_another_program` is expected to fail.

**Test.** `test_a_killed_region_is_whole_if_others_have_left_its_chunks_alone`.
