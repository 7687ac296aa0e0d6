# 455: A NetCDF result lost its permissions

Subsystem: NetCDF results

**How it showed** (f25). A file of mode 600 was 644 after any rerun.

**Cause.** The new file is renamed over the old one, and had the umask's permissions.

**Fix.** It first gets the old file's group, mode and ACL. Another account's file can only narrow the mode. The result of a token's holder is still closed again.

**Cost.** None.

**Test.** `test_a_file_that_is_written_again_keeps_its_permissions`.
