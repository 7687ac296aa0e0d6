# 928: An overwrite was refused because its hidden folder had closed

Subsystem: Deleting and overwriting

**How it showed.** An overwrite on S3 was killed as it published. The next one, of another request, was refused because its hidden folder was closed.

**Cause.** Closed folders were passed over only at the start. One that holds a result counts as open, since that may be resumed.

**Fix.** An overwrite whose job is refused looks again, and takes the next number.

**Cost.** None.

**Test.** `test_an_overwrite_passes_over_a_hidden_result_whose_copies_may_still_arrive`.
