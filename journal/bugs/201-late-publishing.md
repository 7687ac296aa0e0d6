# 201: A replaced job's chunks were published into the new result

Subsystem: Committing and verifying Zarr results

**How it showed.** Chunks of a replaced job appeared in the new result: on a file system (f12), on Azure (g03), and on S3 above the size of one copy (f24).

**Cause.** A move found its source and its target by two walks of DEST's path, and an overwrite swapped the folder between them. And where a file is published by reading and uploading it, removing the staged file stops nothing.

**Fix.** A move opens DEST once. An upload is covered by a pending record ([200](../200-late-deletes.md)), and one of a single part is a put-if-absent. An overwrite may pass such a record if its own result has all those keys:
they are taken, and compared, before a reader can open DEST. A staged file whose write got no answer is written again under another name, so that the late write cannot bring back the source of a late copy.

**Cost.** On Azure, three more requests for each publishing. A node that dies in one leaves a record, and the result can then be read, resumed and usually overwritten, but deleting it needs `--force`.

**Tests.** `a_file_is_published_in_the_folder_that_it_was_staged_in`, `test_a_late_upload_to_azure_replaces_no_chunk`, `dest_reuse.rs`.
