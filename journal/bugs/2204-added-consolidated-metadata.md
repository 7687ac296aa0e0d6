# 2204: Consolidated metadata that a user had added outlived an update

Subsystem: Updates and edits

**Found by** independent testing of stored results, c09.

**How it showed.** xarray added `.zmetadata` to a result of format 2 that had none. After an update, readers decoded new chunks with the old packing, and `verify` passed.

**Cause.** Only the documents that a job had written were compared, replaced or deleted.

**Fix.** Every group of format 2 has `.zmetadata` as an optional document. It must be true if it is there, and goes with the revision that it describes.

**Test.** `test_consolidated_metadata_that_was_added_goes_with_the_result`.
