# 690: A `delete` that had begun exited as if it had written nothing

Subsystem: Deleting and overwriting

**How it showed.** On Azure, a `delete` met a pending upload and ended with status 2, which means that nothing was written. But `verify` and a resume then found the result partly deleted.

**Cause.** A delete writes its tombstone before it looks for pending requests, since only the tombstone stops new ones. A closed DEST was always reported as a refusal.

**Fix.** The error knows whether its call has begun to delete. If so it says that, and the status is 1. A second `delete` changes nothing, and still ends with 2.

**Cost.** None.

**Test.** `test_a_delete_that_has_marked_a_result_does_not_say_that_it_wrote_nothing`, which was expected to fail.
