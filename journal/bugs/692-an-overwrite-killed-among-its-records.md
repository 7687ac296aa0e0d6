# 692: An overwrite that was killed while copying its records could not be repeated

Subsystem: Deleting and overwriting

**How it showed.** An overwrite in a bucket was killed after it had published a manifest, and before the record of contents. Every later overwrite called that manifest damaged, and only `delete` helped.

**Cause.** The records are copied side by side. The check that DEST holds nothing but a result read the manifests, with the limits of a record of contents that was not there.

**Fix.** An overwrite publishes all records before any other file. So while its record of contents is absent, none of its files is in DEST, and the check reads no manifest.

**Cost.** None.

**Test.** `test_an_overwrite_that_was_killed_among_its_records_is_finished`.
