# 347: The fingerprint missed changes to a function

Subsystem: Users' functions

Status: superseded by [1100](../1100-a-functions-version-is-declared.md)

**How it showed.** A rerun returned the old numbers, and a half-finished resume mixed both, after a change to: a module in a folder without `__init__.py` or named `gridshift_*` (d04, f23); a package without `__version__`, or one that is imported inside the function (d05, h07, K14);
a lazily opened array (d06); a ufunc that is pickled by name (d07); a metaclass (d18).

**Cause.** Whatever was not pickled by value counted by its name and an optional `__version__`.

**Fix.** All that the nodes import counts by the hashes of its package's files, and the versions of the distributions that it requires. A wheel's RECORD saves reading the files that are older than it. Imports are found in the bytecode, and followed through modules
that are not installed. Lazily opened arrays count by their values, and are sent with them if there is room. If sameness cannot be shown, the fingerprint is random: with `importlib.import_module`, a package that only the nodes have,
a Zarr group, or over 256 MiB of lazy values.

**Cost.** About 0.1 s for each pickle. Such a function never resumes. All fingerprints changed, and they differ between two platforms' builds of a package.

**Test.** `test_a_half_finished_result_resumes_only_without_the_change`.
