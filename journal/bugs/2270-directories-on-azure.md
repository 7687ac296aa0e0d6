# 2270: With a hierarchical namespace, Azure's leftover directories blocked a new chunk

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside services, by reading (L13). It has not been seen on Azure.

**How it showed.** An overwrite with fewer dimensions would delete the old result, and then fail at `t2m/c/0/0` for good.

**Cause.** Directories outlast their files there.

**Fix.** A write that meets a conflict removes an empty directory at its key, and is repeated. That also mends a DEST that 0.7.0 has left so.

**Test.** `test_a_chunk_takes_the_place_of_a_directory_that_azure_has_kept`, against a model of one directory.
