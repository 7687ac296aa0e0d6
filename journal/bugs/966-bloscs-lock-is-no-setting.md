# 966: Blosc's lock was taken for a setting

Subsystem: Users' functions

Status: superseded by [1101](../1101-settings-and-environment-of-a-function.md)

**How it showed.** Three tests of functions that open a store failed with a `RuntimeError`, but only in a process that had used Blosc before. So would any user's function that uses zarr, after reading such a store.

**Cause.** numcodecs makes a lock at its first use, and keeps it and a flag in globals of a compiled module. No Python code assigns those, so they passed for [settings](../721-settings-of-installed-packages.md), and a lock cannot be pickled.

**Fix.** A name with "mutex" is no setting, as one that ends in `_lock` is none. The flag is left out too, so the fingerprint does not depend on what was read before.

**Test.** `test_a_function_that_uses_zarr_resumes_after_this_process_has_used_blosc`.
