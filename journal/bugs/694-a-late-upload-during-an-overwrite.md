# 694: A late upload on Azure fails an overwrite

Subsystem: Deleting and overwriting

**How it shows.** On Azure, the old job's upload of a chunk arrives after an overwrite has deleted the old result, and before it has published that key. The overwrite ends with status 1 and calls the chunk damaged. DEST has no documents, so no reader opens it, and the same command finishes.

**Cause.** An overwrite passes a pending put-if-absent, since its own chunk will take the key. If the old one comes first, the overwrite's put-if-absent finds other bytes there.

**Still open.** No fix was tried. Replacing the chunk takes an upload without that condition, which could itself arrive late.

**Test,** expected to fail: `test_a_late_upload_to_azure_fails_no_overwrite`.
