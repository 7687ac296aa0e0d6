# 341: Cache keys and input versions could be forged: SHA-256 replaces XXH3

Subsystem: Caches and reuse

**How it showed.** A user who could only read an archive chose groups with the XXH3 of the true months, and another's climatology was copied from his (i07). Another put 16 computed bytes inline in Kerchunk references, and got the cached values of a file that he may not read (i02).

**Cause.** The keys were SHA-256, but parts of them were XXH3, which is nearly linear. Versions were XXH3, and the version of an inline chunk was made as that of a target is.

**Fix.** SHA-256 wherever a hash says that two things are the same across jobs. A reference's version takes in its kind and its chunk's index.
A hash of all references in the key was the other option. It would have ended all reuse after an append or a commit, and between two selections.

| Hash | Now |
|---|---|
| The result cache's key: geometry, Zarr's storage metadata | SHA-256. It also gained the chunks' numbers, the grids of a join, and where a grouping begins. |
| The local cache's key | SHA-256 ([340](340-keys-of-boxes.md)) |
| Versions of files, objects, references, boxes and recent contents; their digest; a NetCDF segment's digest | SHA-256 |
| The index cache's names and parts | SHA-256 |
| The request's hash, with the catalog's fingerprint and the lineages | XXH3. It is compared only within one DEST, whose writer can forge any record there. |
| A literal's name; digests of labels | XXH3. They are compared only within one plan. The caches know a literal by its SHA-256. |
| Checksums of records, files, pages and receipts | XXH3 or CRC. They guard against damage. |

**Cost.** A digest has a format now, and [520](520-old-manifests.md) says how those of 0.5.0 are compared. Recent files are hashed with SHA-256, which is slower. A version has 63 bits, so forging one takes about 2^63 hashes.

**Test.** `test_groups_that_were_chosen_to_collide_with_the_months`, `inline_bytes_cannot_pass_for_a_target`.
