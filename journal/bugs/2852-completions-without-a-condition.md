# 2852: Where S3 ignores a completion's condition, a job could replace another program's file

Subsystem: Committing and verifying Zarr results

**Found by** the list of known bugs, L19.

**How it showed.** A file that was written at a chunk's key, between the job's look at that key and its completion, was replaced.

**Cause.** The look stood in for the condition. A conditional put would not do, since nobody can revoke it.

**Fix.** Each job on plain Zarr in S3 tests the server with a temporary object, which takes seven requests. A server that ignores or refuses the condition is refused, like those of [2271](2271-requests-that-cannot-be-made-safe.md), with the same two ways round: a repository, or `GRIDSHIFT_NO_REPEATED_REQUESTS=1`. An overwrite is refused only after it has computed, and the old result stays.

**Test.** `test_no_chunk_is_published_by_a_completion_without_a_condition`.
