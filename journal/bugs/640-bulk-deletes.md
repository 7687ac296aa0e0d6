# 640: Large bulk deletes were taken for uploads, and failed

Subsystem: Deleting and overwriting

**How it showed.** After [384](384-a-window-for-uploads.md), `delete` failed on a result of 1,200 chunks in S3. On Azure a job that
committed such a result left its DEST closed. No release had this.

**Cause.** Every request of 64 KiB and more was sent as an upload, whose response is dropped if it is longer than an error page.
A bulk delete is that large, and its response names each key.

**Fix.** Only a PUT is an upload.

**Cost.** None.

**Tests.** `the_long_response_to_a_bulk_delete_arrives_whole`; `test_a_result_whose_keys_fill_a_large_request_is_deleted_from_a_bucket`.
