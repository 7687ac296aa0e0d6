# 2203: A file that was changed in place passed for the result's own

Subsystem: Updates and edits

**Found by** independent testing of the known issues, g24.

**How it showed.** After a write in place and `touch -r`, `delete` removed the file, and an update kept it.

**Cause.** A file's identity was its inode, length and modification time ([1001](../1001-files-of-other-programs-in-dest.md)). The change time cannot be restored, but a manifest is written before the rename that alters it.

**Fix.** The identity counts only while the file's change time is no later than the manifest's modification time. A publisher that has checked and moved all files touches the manifest.

| Option | |
|---|---|
| Always read the file | Not built. Every update and deletion would read the whole result. |
| A second record of change times, after publishing | Not built. It needs its own listing, limits and deletion, and says no more than one timestamp does. |
| **Touch the manifest** | Chosen. If the touch is lost, the files are read. |

It costs one more `stat` for each published file. After `chmod`, `gridshift share` or a hard link, and in results of 0.7.0, files are read until the next update has vouched for them.

**Test.** `test_a_chunk_that_was_changed_in_place_is_neither_kept_nor_deleted`, and `test_an_update_reads_no_chunk_that_is_untouched` for the cost.
