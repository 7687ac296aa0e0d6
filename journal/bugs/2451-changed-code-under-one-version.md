# 2451: A changed function kept the old years under the same version

Subsystem: Users' functions

**Found by** independent testing of suspicions, g26.

**How it showed.** A function was corrected, its `version=` stayed, and an update put the new year beside the old function's years.

**Cause.** Code counted by its name alone ([1100](../1100-a-functions-version-is-declared.md)). That entry wanted a resume after mending a failed function, but such a resume mixes two functions' numbers.

**Fix.** The fingerprint covers the instructions of the user's own functions and classes, and the plain data in the globals, closures and defaults that they use. A global that differs in each run, such as a start time, now costs a refused resume or a whole update, and never a wrong number. Files that the function reads, and installed packages, still count only through the version.

**Test.** `test_another_version_code_or_argument_is_another_request`.

Independent testing of this fix (t01 to t03) found that a list of data types missed others, such as `argparse`'s arguments, that enumerations of integers never matched, and that a lazy Dataset was loaded. Any object now counts by what `pickle` saves of it, and a lazy array by its source. See `test_fingerprints.py`.
