# 2272: Garbage collection could empty the snapshot of a resumed job

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside formats, by reading (L8).

**How it showed.** Icechunk decides which chunks to keep, lists the others that are old, and later deletes them. A job that committed between those steps lost the chunks of its failed predecessor, even with the advised time.

**Cause.** Those chunks were older than the job, and no snapshot named them.

**Fix.** A job gives new names to the chunks that it takes over, by a hard link or a copy in the bucket. Manifests are final, so a record in `__gridshift/renamed` says which job has done so, and every reading of a manifest follows it. That costs one request for each manifest that is read. The old names stay until the next collection, since a snapshot off `main` may use them, so in a bucket those chunks take twice their space until then. Touching the chunks was tried first, and missed a collection that had listed them already.

**Test.** `test_a_collection_that_has_listed_its_garbage_spares_a_resumed_job`.

The manifests of coordinates got new names later ([3002](3002-manifests-of-coordinates.md)).
