# 793: A function's files were hashed too early

Subsystem: Users' functions

Status: superseded by [1100](../1100-a-functions-version-is-declared.md)

**How it showed.** After [790](790-files-that-a-function-reads.md), a DEST still kept the numbers of an old mask in three cases: the mask was corrected after `reduce` and before a second `to_zarr`;
it was a Zarr result or a store of over 1,000 files; or its only chunk had moved. And a function no longer resumed if it wrote a log, or was run from its mask's folder.

**Cause.** The files were hashed when the function was applied, before DEST was known, so no result could count. The hashes had no names, and a file could count twice.

**Fix.** The function keeps its texts, and each plan looks at the files, without the job's own DEST. A store's files count with their keys, and those of a large one by size and time.
Results and large stores count only if the function names something that opens a store, since its settings may name the archive and other jobs' results.
Empty files, `log.txt`, and a text file in `open(..., "a")` do not count. A file that only the nodes may read counts by size and time.

**What is left.** A name that is computed, a file in a bucket, and a store's files after the first 100,000.

**Cost.** A function that opens a store, and whose settings name an archive that has grown, does not resume. Nor does one with a relative name, from a folder that lacks that file.

**Tests.** `test_a_store_that_was_corrected_after_its_function_was_applied_is_seen`, `test_a_chunk_that_moves_within_a_functions_store_is_a_change` and `test_files_that_a_function_names_but_does_not_read_let_it_resume`.
