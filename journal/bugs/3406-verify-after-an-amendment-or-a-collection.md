# 3406: `verify` was wrong after an amendment, and after a garbage collection

Subsystem: Updates and edits

**Found by** independent testing of upgrades and repositories, r05 and r06, and of updates, i15.

**How it showed.** After a title was amended into the newest snapshot, `verify` called sound arrays damaged. After a collection it passed values that another program had rewritten. An amended run of 0.7.0 ended the updates.

**Cause.** It compared the tip with Gridshift's newest snapshot that was still in the history, and took manifests that were gone for equal ones. An expired edit left nothing to compare with.

**Fix.** It follows amendments and expired ancestors, as the search for the last run does, which now also reads a replaced snapshot of 0.7.0. The newest edit keeps a copy of its snapshot. Where an old manifest is gone, the tip's chunks are compared with its recorded checksums, or with the digest of a coordinate.

**Cost.** An edit writes one more file, and removes its predecessor's. `verify` reads the chunks behind manifests that another program has rewritten, even without checksums being asked for.

**What stays.** Nothing is recorded of an expired edit of 0.7.0, or of the labels of a collected coordinate with several chunks or none.
After a collection, a chunk that was written again with equal values in other bytes, or left out as empty, counts as changed (t02). Only checksums of files are left, and passing it would pass any values. `test_a_chunk_in_other_bytes_is_no_damage_after_a_collection` is expected to fail.

**Tests.** `test_an_amended_title_is_no_damage`, `test_verify_knows_the_values_after_a_collection` and `test_a_title_that_is_amended_into_a_run_is_kept`.
