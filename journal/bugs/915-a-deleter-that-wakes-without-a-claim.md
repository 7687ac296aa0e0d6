# 915: A paused `delete` removed a store that a user had written since

Subsystem: Deleting and overwriting

Status: partly superseded by [922](../922-deletes-by-etag-on-s3.md)

*Continued in [922](../922-deletes-by-etag-on-s3.md).*

**How it showed.** A `delete` on Azure was paused, and another finished the deletion. A user then wrote a Zarr store of their own there. The first woke, removed that store's documents, and ended with status 0.

**Cause.** The check of the claim passed where there was none. So the ETags of [880](../880-no-delete-rests-on-time.md) could be read long after the result had gone. On a file system, the deleter that finishes takes the others' right away.

**Fix.** The claim goes last, so a deleter whose tombstone is gone has nothing left to do. On Azure it sends a delete only if the tombstone stood after the ETag was read. It costs nothing.

**Still open.** Where deletes have no condition, one that is on its way removes whatever has its key. DEST is closed meanwhile, but that stops only Gridshift's own jobs.

**Tests.** `test_a_deleter_that_wakes_on_azure_spares_what_a_user_has_written_since`, and as an expected failure `test_a_late_delete_on_s3_spares_what_a_user_has_written_since`.
