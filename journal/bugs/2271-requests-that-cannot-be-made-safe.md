# 2271: A repeated request could remove a new chunk, or bring a deleted one back

Subsystem: Committing and verifying Zarr results

**Found by** earlier work on late requests, which had called both limits (L11, W20).

**How it showed.** Where S3 ignores a delete's condition, a gateway's repeat removed the next result's chunk. Where Azure refuses to copy blocks, a repeat of a block and its list brought a deleted chunk into the next result.

**Cause.** Neither request can carry a condition that tells one result from the next.

**Fix.** Both are refused unless the user sets `GRIDSHIFT_NO_REPEATED_REQUESTS=1`. On such an S3 server a deletion leaves DEST closed, and an overwrite, or an update that removes files, fails before it changes anything, though after it has computed. On such an Azure account no plain Zarr is written. Repositories can be written and overwritten on both. Publishing over a marker would have made Azure's repeat harmless, but readers would meet errors in every unfinished result.

**Test.** `test_no_key_is_used_again_where_a_delete_by_name_may_be_repeated` and `test_a_repeated_block_that_azure_refused_to_copy_brings_no_chunk_back`.
