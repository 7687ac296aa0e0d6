# 443: A huge sparse chunk was hashed for days

Subsystem: Security, permissions and credentials

**How it showed** (f22). A chunk of a finished job became a sparse file of 1 PiB. The rerun hashed it under a core's permit, and a cancel did not end that.

**Cause.** A recent Zarr chunk's length was checked only when it was read for its values. NetCDF and references checked it for a hash too.

**Fix.** A file of an impossible length is not hashed. It keeps the version of its listing, which matches no version that was read. The hashing thread also stops between two inputs once nobody waits for it.

**Cost.** None.

**Test.** `test_a_chunk_that_has_become_a_vast_sparse_file_is_not_hashed`.
