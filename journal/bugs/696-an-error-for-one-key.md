# 696: `NoSuchKey` in a bulk delete left DEST closed

Subsystem: Deleting and overwriting

**How it showed.** On versitygw, a cluster's `delete` raced another `delete` and a run. It ended with status 0, but left its pending record, and so DEST stayed closed. That happened in 9 of about 900 races. Only a `delete` without `--cluster` warns of a closed DEST.

**Cause.** If another deleter removes an object at the same moment, versitygw answers a bulk delete with 200, and `NoSuchKey` for that key. This was seen in the one such race whose answers were recorded.
The library reports a general error, which is retried. Since the HTTP status was no failure, `Unanswered::track` counts the request as one that may still arrive.

**Fix.** `NoSuchKey` for one key means that it is gone, as a 404 does. Any other error for one key still counts as no answer, which errs towards a closed DEST.

**Test.** `test_a_delete_that_finds_one_of_many_keys_gone_closes_no_dest`.
