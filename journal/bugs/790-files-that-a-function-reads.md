# 790: The fingerprint missed the files that a function reads

Subsystem: Users' functions

Status: superseded by [1100](../1100-a-functions-version-is-declared.md)

**How it showed.** A function loaded `mask.npy`. The mask was corrected, and the same cell ran again. It returned the old numbers from its DEST.

**Cause.** The fingerprint had the file's name, and not its contents.

**Fix.** Each text or path that the function refers to is looked for as a data file, alone and in each folder that it refers to. Their contents join the fingerprint, but not the method, so each year may have its own file.
Only the usual suffixes of data count, since a function may name a lock or a log that it writes. Watching the trial's `open` calls would miss C libraries, and functions that have no trial.

**What is left.** A name that the function computes. Results and large stores came with [793](793-files-as-they-are-at-submission.md). No walk of a function can tell all that it will read.

**Cost.** Up to 256 MiB are hashed, and further files go by size and time. A function that names a data file which changes by itself does not resume.

**Test.** `test_a_function_whose_file_was_corrected_is_another_request`.
