# 925: An error from the store itself closed DEST

Subsystem: Committing and verifying Zarr results

Status: superseded by [1000](../1000-late-requests-in-buckets.md)

*Continued in [686](686-a-gateways-error.md).*

**How it showed.** A Ctrl-C or a cancel during publishing closed a DEST on S3 in 2 tries of 12, and a store that answered one copy in a hundred with 500 closed every one. A single 503 to a delete did so too.

**Cause.** Every server error but 503 counted as no answer ([920](../920-copies-under-a-record.md)). A cancel makes a second publisher, and versitygw answers 500 to a copy whose source goes meanwhile.
A request that ended in any transient error counted as unanswered too, whatever its attempts had heard. Deletes by ETag ([922](../922-deletes-by-etag-on-s3.md)) end so at their first error.

**Fix.** A request is over once the store has answered it, also with 500 or 507. Any other server error but 503 may be a gateway's, and still counts as no answer.
A copy that has failed may have been carried out, so the first publisher repeats it only after the mark. A copy's answer is its whole body, since S3 sends 200 while it still copies, and may then report an error.

**Cost.** This trusts that a store does not go on with a request which it has answered, and that no gateway answers 500 for it.

**Tests.** `test_a_repeated_copy_does_not_pass_for_one_without_an_answer`, `test_only_a_delete_without_the_stores_answer_closes_dest`.
