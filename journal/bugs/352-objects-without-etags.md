# 352: An object without an ETag changed within its `Last-Modified` second

Subsystem: Sources that change, resuming and upgrades

Status: partly superseded by [788](788-etags-that-are-made-of-the-time.md)

**How it showed.** A web server sent only Last-Modified. A chunk was replaced within that second, and both caches kept the old values (a04).

**Cause.** No object was ever recent.

**Fix.** An object without an ETag is recent as a file is, by its Last-Modified, and always if it has none. Its version then takes in its bytes.

**Cost.** Such objects are fetched again for each check.

**Test.** `test_a_chunk_that_is_replaced_within_its_last_modified_second`.
